package dev.mayfly.http;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Timer;
import java.util.TimerTask;

/**
 * Bounds the file that a server's output is appended to. It is copied and emptied, not renamed,
 * since the process cannot reopen its standard streams.
 */
public final class LogRotation {
  /** The environment variable that names the file. */
  public static final String VARIABLE = "MAYFLY_LOG_FILE";

  /** The size at which a file is rotated. */
  public static final long FULL_BYTES = 32 << 20;

  private static final int OLDER_FILES = 3;
  private static final int MOST_ARCHIVED = 1000;
  private static final Duration ARCHIVED_FOR = Duration.ofDays(30);
  private static final long PERIOD_MS = 1000;

  private LogRotation() {}

  /** Keeps this process's file in bounds from now on, if the environment names one. */
  public static void start() {
    String file = System.getenv(VARIABLE);
    if (file != null) {
      new Timer("log-rotation", true).schedule(new Round(Path.of(file)), PERIOD_MS, PERIOD_MS);
    }
  }

  /** Moves the contents of a full file to {@code FILE.1}, that to {@code FILE.2}, and so on. */
  public static void rotateIfFull(Path file) throws IOException {
    if (isFull(file)) {
      rotate(file, OLDER_FILES);
    }
  }

  /**
   * The same for a record of what users did, who must not be able to push their own lines out. It
   * also keeps the files of the last 30 days, as long as they take less than a quarter of the room
   * that the disk has left.
   */
  public static void archiveIfFull(Path file) throws IOException {
    if (!isFull(file)) {
      return;
    }
    long room = Math.min(Files.getFileStore(file).getUsableSpace() / 4 / FULL_BYTES, MOST_ARCHIVED);
    int kept = OLDER_FILES;
    while (kept < room && isRecent(older(file, kept))) {
      kept++;
    }
    for (int age = kept + 1; Files.deleteIfExists(older(file, age)); ) {
      age++;
    }
    rotate(file, kept);
  }

  private static boolean isRecent(Path file) throws IOException {
    return Files.exists(file)
        && Files.getLastModifiedTime(file).toInstant().isAfter(Instant.now().minus(ARCHIVED_FOR));
  }

  private static boolean isFull(Path file) throws IOException {
    return Files.isRegularFile(file) && Files.size(file) >= FULL_BYTES;
  }

  private static void rotate(Path file, int olderFiles) throws IOException {
    // Printing waits meanwhile, so that no line falls between the copy and the emptying.
    synchronized (System.out) {
      synchronized (System.err) {
        // Copied first, so that a full disk costs no older file.
        Files.copy(file, older(file, 0), StandardCopyOption.REPLACE_EXISTING);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(0);
        }
      }
    }
    for (int age = olderFiles - 1; age >= 0; age--) {
      if (Files.exists(older(file, age))) {
        Files.move(older(file, age), older(file, age + 1), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private static Path older(Path file, int age) {
    return file.resolveSibling(file.getFileName() + "." + age);
  }

  private static final class Round extends TimerTask {
    private final Path file;
    private boolean failing;

    Round(Path file) {
      this.file = file;
    }

    @Override
    public void run() {
      try {
        rotateIfFull(file);
        failing = false;
      } catch (IOException e) {
        if (!failing) {
          System.err.println("cannot rotate " + file + ": " + e);
        }
        failing = true;
      }
    }
  }
}
