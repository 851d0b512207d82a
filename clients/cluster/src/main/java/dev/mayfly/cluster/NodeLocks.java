package dev.mayfly.cluster;

import dev.mayfly.cluster.Topology.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Makes commands take turns to start and stop a node, since its pid file names one process. */
final class NodeLocks {
  private NodeLocks() {}

  /** Does some work while no other command changes these nodes, given in their topology's order. */
  static void holding(Path folder, List<Node> nodes, Nodes.Check work) throws IOException {
    if (nodes.isEmpty() || !Files.isDirectory(folder)) {
      work.run();
      return;
    }
    String name = nodes.getFirst().name();
    Path path = Files.createDirectories(folder.resolve(Nodes.PID_FOLDER)).resolve(name + ".lock");
    try (CommandLock _ = CommandLock.take(path, name)) {
      holding(folder, nodes.subList(1, nodes.size()), work);
    }
  }
}
