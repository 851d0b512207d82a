package dev.mayfly.chaos.faults;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Recorder;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.chaos.load.Crew;
import dev.mayfly.chaos.load.Jobs;
import dev.mayfly.chaos.load.Load;
import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.NodeStatus;
import dev.mayfly.cluster.Role;
import dev.mayfly.platform.admin.PlatformClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * What one series of faults works with. Series that run together leave each other's nodes alone.
 *
 * @param folder the cluster's
 */
public record Rig(
    LocalCluster cluster,
    Path folder,
    Load load,
    Recorder history,
    Random random,
    Consumer<String> progress) {
  private static final Duration RECOVERY = Duration.ofSeconds(60);

  /** Breaks something, and mends it before it returns. */
  public interface Fault {
    void inject(Rig rig) throws IOException, InterruptedException;
  }

  interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  interface NodeAction {
    void apply(String node) throws IOException;
  }

  static void together(List<String> nodes, NodeAction action) throws IOException {
    Parallel.map(
        nodes,
        nodes.size(),
        node -> {
          action.apply(node);
          return node;
        });
  }

  /** Carries out the start of a fault, and records it. */
  void strike(String kind, String target, Crew.Round blow)
      throws IOException, InterruptedException {
    long sent = history.now();
    blow.run();
    history.add(new Event.Fault(history.since(sent), kind, target));
    progress.accept(kind + ": " + target);
  }

  /** Kills a node and starts it again a little later. */
  void crash(String kind, String node) throws IOException, InterruptedException {
    strike(kind, node, () -> cluster.kill(node));
    rest(1000, 2500);
    cluster.start(node);
  }

  /** Pauses a node for longer than an election takes. */
  void freeze(String kind, String node) throws IOException, InterruptedException {
    strike(kind, node, () -> cluster.pause(node));
    try {
      rest(4000, 6000);
    } finally {
      cluster.resume(node);
    }
  }

  /** The copy is what a power cut at this moment would leave, at best. */
  void copyDisk(String node, Path copy) throws IOException, InterruptedException {
    cluster.pause(node);
    try {
      // A thread that is inside a system call finishes it before it stops.
      Thread.sleep(100);
      Folders.copy(cluster.folder(node), copy);
    } finally {
      cluster.resume(node);
    }
  }

  /** Lets the load run for a random time. */
  public void rest(int leastMillis, int mostMillis) throws InterruptedException {
    Thread.sleep(random.nextInt(leastMillis, mostMillis));
  }

  void await(String what, Condition condition) throws IOException, InterruptedException {
    long deadline = history.now() + RECOVERY.toMillis();
    while (!condition.holds()) {
      if (history.now() > deadline) {
        throw new IOException("waited %d s for %s".formatted(RECOVERY.toSeconds(), what));
      }
      Thread.sleep(20);
    }
  }

  /** Has a long job submitted, for a fault to aim at. */
  Jobs.Known order(Work.Kind kind) throws IOException, InterruptedException {
    Future<Jobs.Known> job = load.order(kind, random.nextLong());
    await("a job to be accepted", job::isDone);
    return job.resultNow();
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  List<String> names(Role role) throws IOException {
    return cluster.nodes().stream()
        .filter(node -> node.role().equals(role.toString()))
        .map(NodeStatus::name)
        .toList();
  }

  NodeStatus node(String name) throws IOException {
    return cluster.nodes().stream().filter(n -> n.name().equals(name)).findFirst().orElseThrow();
  }

  PlatformClient platform() throws IOException {
    return new PlatformClient(cluster.url("platform"), cluster.environment());
  }
}
