package dev.mayfly.client.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * A hidden folder in which files gather before they appear in their own. Opening one clears what a
 * killed process left, and takes back the files of a delivery that it had only begun.
 */
final class DownloadFolder implements Closeable {
  private static final String NAME = ".mayfly-get";

  private final Path target;
  private final boolean isNew;
  private final Path root;
  private final Path files;
  private final Path delivering;
  private final FileChannel lock;

  DownloadFolder(Path target) throws IOException {
    this.target = target;
    isNew = !Files.exists(target);
    // A new folder appears in one rename. An existing one may be a mount point, so stage inside it.
    String sibling =
        NAME + "-" + Integer.toHexString(String.valueOf(target.getFileName()).hashCode());
    root = Files.createDirectories(isNew ? target.resolveSibling(sibling) : target.resolve(NAME));
    files = root.resolve("files");
    delivering = root.resolve("delivering");
    lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      clear();
      Files.createDirectory(files);
    } catch (OverlappingFileLockException e) {
      lock.close();
      throw new IOException("another download into " + target + " is under way", e);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Where to write a file, whose name may have folders. */
  Path resolve(String name) throws IOException {
    return place(files, name);
  }

  private static Path place(Path folder, String name) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    return file;
  }

  /** Makes the files appear. An interrupt does not stop it. */
  void deliver(List<String> names) throws IOException {
    if (isNew) {
      Files.move(files, target, StandardCopyOption.ATOMIC_MOVE);
      return;
    }
    Files.write(delivering, names);
    for (String name : names) {
      Files.move(files.resolve(name), place(target, name));
    }
    Files.delete(delivering);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      clear();
      Files.delete(root.resolve("lock"));
    }
    Files.delete(root);
  }

  private void clear() throws IOException {
    if (Files.exists(delivering)) {
      Path home = target.toAbsolutePath().normalize();
      for (String name : Files.readAllLines(delivering)) {
        Path delivered = home.resolve(name).normalize();
        if (!Files.exists(files.resolve(name)) && delivered.startsWith(home)) {
          Files.deleteIfExists(delivered);
        }
      }
      Files.delete(delivering);
    }
    if (Files.exists(files)) {
      try (Stream<Path> left = Files.walk(files)) {
        for (Path file : left.toList().reversed()) {
          Files.delete(file);
        }
      }
    }
  }
}
