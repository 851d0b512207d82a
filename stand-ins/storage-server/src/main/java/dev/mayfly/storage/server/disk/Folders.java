package dev.mayfly.storage.server.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Durable changes to folders. Anything named {@code *.tmp} is unfinished, and goes at start-up. */
final class Folders {
  private static final String UNFINISHED = ".tmp";

  private Folders() {}

  static Path temporaryIn(Path folder) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return folder.resolve(new UUID(random.nextLong(), random.nextLong()) + UNFINISHED);
  }

  static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  /** Creates a folder and its parents. The folder's own entry is durable on return. */
  static Path create(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      create(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
    return folder;
  }

  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.toList();
    }
  }

  /** Removes what a crash left unfinished, and lists the rest. */
  static List<Path> recover(Path folder) throws IOException {
    for (Path child : list(folder)) {
      if (child.toString().endsWith(UNFINISHED)) {
        deleteTree(child);
      }
    }
    // A killed server may have renamed without syncing. What is served from now on must stay.
    sync(folder);
    return list(folder);
  }

  /** Removes a folder at one stroke, so that a crash can't leave half of it in use. */
  static void remove(Path folder) throws IOException {
    Path parent = Objects.requireNonNull(folder.getParent());
    Path doomed = Files.move(folder, temporaryIn(parent));
    sync(parent);
    deleteTree(doomed);
  }

  private static void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path child : list(path)) {
        deleteTree(child);
      }
    }
    Files.deleteIfExists(path);
  }
}
