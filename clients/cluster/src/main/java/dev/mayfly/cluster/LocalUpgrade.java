package dev.mayfly.cluster;

import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.cluster.Topology.Node;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.MemberStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Takes a running local cluster to this installation, one node at a time, as an operator would. A
 * run that was cut short can be repeated.
 */
record LocalUpgrade(LocalCluster cluster, Topology topology, Consumer<String> progress) {
  /**
   * Each role can serve the earlier release of those after it. Going back takes the other order.
   */
  private static final List<Role> ORDER =
      List.of(Role.STORAGE, Role.PLATFORM, Role.HOST, Role.SCHEDULER, Role.GATEWAY);

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  void run() throws IOException {
    if (LocalCluster.isShutDown(cluster.folder())) {
      throw new IOException("the cluster is not running; 'mayfly up' starts it on this release");
    }
    boolean back = goesBack();
    if (cluster.currentLeader().isPresent()) {
      // The leader refuses a release that does not support the cluster's level.
      var _ = api().level();
    }
    // With one scheduler down, another that restarts would wait for it.
    nodes().start(nodes()::stopped, _ -> {});
    cluster.leader();
    var _ = api().level();
    for (Role role : back ? ORDER.reversed() : ORDER) {
      if (back && role == Role.SCHEDULER) {
        awaitNoLaterJob();
      }
      String leader = cluster.leader();
      for (Node node :
          topology.nodes(role).stream()
              .sorted(Comparator.comparing(each -> each.name().equals(leader)))
              .toList()) {
        if (!topology.runsMinio(node)
            && !nodes().programOf(node).equals(Optional.of(nodes().ownProgram()))) {
          replace(node);
        }
      }
    }
    awaitSchedulers();
  }

  /** Whether some node is of a later release. Throws if one can't run beside this release. */
  private boolean goesBack() throws IOException {
    Release own = Release.CURRENT;
    boolean back = false;
    for (Node node : topology.nodes()) {
      Optional<String> program = nodes().programOf(node).filter(_ -> !topology.runsMinio(node));
      if (program.isPresent()) {
        Release its = Release.parse(program.get()).orElse(new Release("0.4.0 or earlier", 0, 0));
        if (!own.supports(its.level()) && !its.supports(own.level())) {
          throw new IOException(
              "%s is from Mayfly %s, which can't run beside %s; let its jobs end, and then use 'down' and 'up'"
                  .formatted(node.name(), its.version(), own.version()));
        }
        back |= its.level() > own.level();
      }
    }
    return back;
  }

  private void awaitNoLaterJob() throws IOException {
    Waits.Condition none =
        () -> api().level().jobs().keySet().stream().allMatch(Release.CURRENT::supports);
    if (!none.holds()) {
      progress.accept("waiting for the jobs that the later release has planned");
    }
    if (!Waits.until(PATIENCE, none)) {
      throw new IOException(
          "this release can't run the jobs that the later one has planned; let them end or cancel"
              + " them, and repeat this");
    }
  }

  private void replace(Node node) throws IOException {
    progress.accept("replacing " + node.name());
    HostDrain drain = new HostDrain(api(), node.name());
    if (node.role() == Role.SCHEDULER) {
      awaitSchedulers();
    } else if (node.role() == Role.HOST && !drain.await()) {
      progress.accept("tasks that have not left it will go on from their last checkpoints");
    }
    cluster.stop(node.name());
    cluster.start(node.name());
    if (node.role() == Role.HOST) {
      drain.end();
    }
  }

  private void awaitSchedulers() throws IOException {
    for (Node node : topology.nodes(Role.SCHEDULER)) {
      cluster.awaitMember(node, status -> status.waitingFor() == null, MemberStatus::waitingFor);
    }
    cluster.leader();
  }

  private Nodes nodes() {
    return cluster.processes();
  }

  private SchedulerApi api() throws IOException {
    return cluster.client().api();
  }
}
