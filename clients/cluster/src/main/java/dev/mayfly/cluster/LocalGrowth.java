package dev.mayfly.cluster;

import dev.mayfly.client.Profile;
import dev.mayfly.cluster.Topology.Node;
import dev.mayfly.scheduler.api.MemberStatus;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Takes a running local cluster from three schedulers to five, as an operator would: it starts the
 * new ones, and restarts the others in turn with the longer list. A run that was cut short can be
 * repeated.
 */
record LocalGrowth(LocalCluster cluster, Topology before) {
  void run() throws IOException {
    if (before.spec().schedulers() == 1) {
      throw new IOException("a cluster of one scheduler cannot grow; only one of three can");
    }
    Topology grown = before.with(before.spec().withSchedulers(5));
    List<Node> five = grown.nodes(Role.SCHEDULER);
    List<Node> three = five.subList(0, 3);
    for (Node node : three) {
      if (cluster.ask(node).isEmpty()) {
        throw new IOException(
            node.name() + " does not answer; a cluster grows only while all its schedulers run");
      }
    }
    Nodes.requireFreePorts(five.subList(before.spec().schedulers(), 5));
    cluster.become(grown);
    Profile profile = cluster.profile();
    new Profile(grown.urls(Role.SCHEDULER), profile.token(), profile.environment())
        .write(cluster.folder());
    Nodes nodes = cluster.processes();
    nodes.start(() -> nodes.stopped().stream().filter(five::contains).toList(), _ -> {});
    String leader = cluster.currentLeader().orElse("");
    for (Node node :
        three.stream().sorted(Comparator.comparing(each -> each.name().equals(leader))).toList()) {
      if (cluster.ask(node).filter(MemberStatus::listsFive).isEmpty()) {
        if (areStillThree(three)) {
          await(three, status -> status.waitingFor() == null);
        }
        cluster.stop(node.name());
        cluster.start(node.name());
      }
    }
    await(five, MemberStatus::takesPartAmongFive);
    cluster.leader();
  }

  /** One whose disk was emptied meanwhile is one of five, and waits until the others are too. */
  private boolean areStillThree(List<Node> three) throws IOException {
    for (Node node : three) {
      if (cluster.ask(node).filter(status -> Objects.equals(status.members(), 5)).isPresent()) {
        return false;
      }
    }
    return true;
  }

  private void await(List<Node> schedulers, Predicate<MemberStatus> ready) throws IOException {
    for (Node node : schedulers) {
      cluster.awaitMember(node, ready, MemberStatus::whyNotAmongFive);
    }
  }
}
