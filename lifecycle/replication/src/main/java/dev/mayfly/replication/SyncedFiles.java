package dev.mayfly.replication;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations that survive a power cut once they return. */
final class SyncedFiles {
  private SyncedFiles() {}

  /** What writes a file's contents under another name. */
  interface Draft {
    void write(Path partial) throws IOException;
  }

  static void replace(Path file, byte[] contents) throws IOException {
    replace(file, partial -> Files.write(partial, contents));
  }

  /** Gives {@code file} new contents, all or nothing. */
  static void replace(Path file, Draft contents) throws IOException {
    Path partial = file.resolveSibling(file.getFileName() + ".partial");
    try {
      contents.write(partial);
      moveOver(file, partial);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  static void moveOver(Path file, Path partial) throws IOException {
    sync(partial);
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.resolveSibling(""));
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  /** Any folder above may be new too. One that this user may not change was not made by Mayfly. */
  static void syncParents(Path folder) throws IOException {
    FileStore disk = Files.getFileStore(folder);
    for (Path above = folder.getParent();
        above != null
            && Files.isWritable(above)
            && Files.isReadable(above)
            && Files.getFileStore(above).equals(disk);
        above = above.getParent()) {
      sync(above);
    }
  }

  /** Returns {@code folder} and everything in it, or nothing if there is no such folder. */
  static List<Path> tree(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }

  static void syncTree(Path folder) throws IOException {
    for (Path path : tree(folder)) {
      sync(path);
    }
  }
}
