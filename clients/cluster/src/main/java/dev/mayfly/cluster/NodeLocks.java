package dev.mayfly.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.mayfly.cluster.Topology.Node;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Makes commands take turns to start and stop a node, since its pid file names one process. */
final class NodeLocks {
  /** Longer than any start takes to succeed or fail. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  private NodeLocks() {}

  /** Does some work while no other command changes these nodes, given in their topology's order. */
  static void holding(Path folder, List<Node> nodes, Nodes.Check work) throws IOException {
    if (nodes.isEmpty() || !Files.isDirectory(folder)) {
      work.run();
      return;
    }
    String name = nodes.getFirst().name();
    Path path = Files.createDirectories(folder.resolve(Nodes.PID_FOLDER)).resolve(name + ".lock");
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
      if (!Waits.until(LONGEST_WAIT, () -> locks(file))) {
        throw new IOException("another command is still starting or stopping " + name);
      }
      holding(folder, nodes.subList(1, nodes.size()), work);
    }
  }

  private static boolean locks(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException heldByAnotherThread) {
      return false;
    }
  }
}
