package dev.mayfly.cluster;

import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.Topology.Node;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Starts and stops groups of a cluster's nodes, all at once. */
final class Nodes {
  static final String PID_FOLDER = "run";
  private static final String PID_SUFFIX = ".pid";
  private static final int TRIES = 3;

  private final CommandLines lines;
  private boolean startsForbidden;

  Nodes(CommandLines lines) {
    this.lines = lines;
  }

  /** A step that may fail. */
  interface Check {
    void run() throws IOException;
  }

  /** What else must succeed for a start to count. */
  interface Readiness {
    /** {@code stillRunning} throws, with the cause, once a node of this start has failed. */
    void run(Waits.Condition stillRunning) throws IOException;
  }

  /** Says which nodes to start, while no other command can start or stop them. */
  interface Choice {
    List<Node> nodes() throws IOException;
  }

  NodeProcess process(Node node) {
    return process(lines.folder(), node.name());
  }

  private static NodeProcess process(Path folder, String name) {
    return new NodeProcess(
        name,
        folder.resolve(name),
        folder.resolve(PID_FOLDER).resolve(name + PID_SUFFIX),
        folder.resolve("logs").resolve(name + ".log"));
  }

  /** What started the node, if it runs. It is empty for one of 0.4.0 or earlier. */
  Optional<String> programOf(Node node) throws IOException {
    return process(node).running().map(each -> each.variable(CommandLines.PROGRAM).orElse(""));
  }

  String ownProgram() {
    return lines.program();
  }

  /** Whether any process that was started from a folder still runs. */
  static boolean anyRuns(Path folder) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(folder.resolve(PID_FOLDER), "*" + PID_SUFFIX)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        if (process(folder, name.substring(0, name.length() - PID_SUFFIX.length()))
            .running()
            .isPresent()) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  List<Node> stopped() throws IOException {
    List<Node> stopped = new ArrayList<>();
    for (Node node : lines.topology().nodes()) {
      if (process(node).running().isEmpty()) {
        stopped.add(node);
      }
    }
    return stopped;
  }

  static void requireFreePorts(List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      for (int port : node.ports()) {
        if (!Ports.isFree(port)) {
          throw new IOException(
              "%s needs port %d, which another program is using".formatted(node.name(), port));
        }
      }
    }
  }

  /** Starts one node, with some of its environment's variables replaced. */
  void start(Node node, Map<String, String> variables) throws IOException {
    Choice unlessItRuns =
        () -> {
          if (process(node).running().isPresent()) {
            throw new IOException(node.name() + " is already running");
          }
          return List.of(node);
        };
    start(List.of(node), unlessItRuns, variables, _ -> {}, TRIES);
  }

  /** Starts all of the chosen nodes or none. */
  void start(Choice choice, Readiness afterwards) throws IOException {
    start(lines.topology().nodes(), choice, Map.of(), afterwards, TRIES);
  }

  /** It holds no lock while it waits, since a node may need one that another command starts. */
  private void start(
      List<Node> among,
      Choice choice,
      Map<String, String> variables,
      Readiness afterwards,
      int tries)
      throws IOException {
    Map<Node, NodeProcess.Starting> spawned = new ConcurrentHashMap<>();
    try {
      NodeLocks.holding(lines.folder(), among, () -> spawnAll(choice.nodes(), variables, spawned));
      Parallel.map(
          List.copyOf(spawned.entrySet()),
          among.size(),
          each -> await(each.getKey(), each.getValue()));
      afterwards.run(() -> requireNoneFailed(spawned.values()));
    } catch (IOException | RuntimeException e) {
      boolean interrupted = Thread.interrupted();
      List<Node> own = among.stream().filter(spawned::containsKey).toList();
      try {
        NodeLocks.holding(lines.folder(), own, () -> stop(notStartedAgain(spawned)));
      } catch (IOException alsoFailed) {
        e.addSuppressed(alsoFailed);
      }
      if (interrupted) {
        Thread.currentThread().interrupt();
      } else if (tries > 1 && oneLostMiniosRace(spawned.values())) {
        start(among, () -> own, variables, afterwards, tries - 1);
        return;
      }
      throw e;
    }
  }

  /** The nodes of a new store all write one file, and one that reads it half written exits. */
  private static boolean oneLostMiniosRace(Collection<NodeProcess.Starting> started)
      throws IOException {
    for (NodeProcess.Starting node : started) {
      if (node.endedSaying("pool.bin has incomplete body")) {
        return true;
      }
    }
    return false;
  }

  private static boolean requireNoneFailed(Collection<NodeProcess.Starting> started)
      throws IOException {
    for (NodeProcess.Starting node : started) {
      // Any other status is a signal's, as from a command that has stopped the node meanwhile.
      if (!node.process().isAlive() && node.process().exitValue() == 1) {
        node.await(() -> true);
      }
    }
    return true;
  }

  private void spawnAll(
      List<Node> nodes, Map<String, String> variables, Map<Node, NodeProcess.Starting> spawned)
      throws IOException {
    requireFreePorts(nodes);
    minioFolders().prepare(minioDisks(nodes));
    Parallel.map(
        nodes,
        Math.max(1, nodes.size()),
        node -> {
          spawned.put(node, spawn(node, lines.command(node), variables));
          return node;
        });
  }

  private List<Node> notStartedAgain(Map<Node, NodeProcess.Starting> spawned) throws IOException {
    List<Node> nodes = new ArrayList<>();
    for (var each : spawned.entrySet()) {
      long own = each.getValue().process().pid();
      if (process(each.getKey()).running().filter(now -> now.pid() != own).isEmpty()) {
        nodes.add(each.getKey());
      }
    }
    return nodes;
  }

  private MinioFolders minioFolders() {
    return new MinioFolders(minioDisks(lines.topology().nodes()));
  }

  private List<Path> minioDisks(List<Node> nodes) {
    return nodes.stream()
        .filter(lines.topology()::runsMinio)
        .flatMap(node -> lines.minioDisks(node).stream())
        .toList();
  }

  private Node await(Node node, NodeProcess.Starting starting) throws IOException {
    starting.await(lines.topology().runsMinio(node) ? () -> listens(node) : starting::saidReady);
    return node;
  }

  void stop(List<Node> nodes) throws IOException {
    Parallel.map(
        nodes,
        Math.max(1, nodes.size()),
        node -> {
          boolean ran = process(node).running().isPresent();
          process(node).stop();
          if (ran) {
            minioFolders().stopped(minioDisks(List.of(node)));
          }
          return node;
        });
  }

  /** Keeps a start that races with this JVM's exit from leaving a process behind. */
  synchronized void forbidStarts() {
    startsForbidden = true;
  }

  private synchronized NodeProcess.Starting spawn(
      Node node, List<String> command, Map<String, String> variables) throws IOException {
    if (startsForbidden) {
      throw new IOException("the cluster is stopping");
    }
    Map<String, String> environment = new HashMap<>(lines.environment(node));
    environment.putAll(variables);
    List<Path> disks = minioDisks(List.of(node));
    return process(node)
        .spawn(disks.isEmpty() ? command : MinioRuns.marking(disks, command), environment);
  }

  private static boolean listens(Node node) {
    try (Socket _ = new Socket(InetAddress.ofLiteral(node.host()), node.ports().getFirst())) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
