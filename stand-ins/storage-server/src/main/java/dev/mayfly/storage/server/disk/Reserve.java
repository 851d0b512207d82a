package dev.mayfly.storage.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/**
 * The room that data may not take. Thread-safe.
 *
 * <p>A margin stays free, since a scheduler whose log shares the disk stops if that fills. Other
 * programs can take it, so there is also a file that only takes up room. Mayfly writes a few small
 * objects before any delete, so a full disk could never be freed. The file is given up for those,
 * and all other writes are refused until it is back.
 */
final class Reserve {
  private static final int MOST_BYTES = 4 << 20;
  private static final int SHARE_OF_THE_DISK = 64;
  private static final long WIDEST_MARGIN = 256 << 20;
  private static final int MARGINS_SHARE = 8;

  /**
   * Markers, notes of puts and prunes, manifests, tombstones, and the metadata that an expiry
   * writes.
   */
  private static final Pattern BOOKKEEPING =
      Pattern.compile(
          "^_mayfly/(?!jobs/|logs/)|/manifest-\\d{10}-[\\w-]+\\.json$"
              + "|^_mayfly/jobs/t_.*\\.(json|avro|released)$");

  interface FreeSpace {
    long bytes() throws IOException;
  }

  private final Path file;
  private final FreeSpace disk;
  private final int bytes;
  private final long margin;
  private final AtomicBoolean refused = new AtomicBoolean();
  private volatile boolean held;

  Reserve(Path folder) throws IOException {
    this(
        folder,
        Files.getFileStore(folder).getTotalSpace(),
        Files.getFileStore(folder)::getUsableSpace);
  }

  Reserve(Path folder, long diskBytes, FreeSpace disk) {
    file = folder.resolve("reserve");
    this.disk = disk;
    bytes = (int) Math.min(MOST_BYTES, diskBytes / SHARE_OF_THE_DISK);
    margin = Math.min(WIDEST_MARGIN, diskBytes / MARGINS_SHARE);
    held = Files.exists(file);
  }

  /** Before a write begins. */
  void makeRoomFor(String key) {
    try {
      if (held && BOOKKEEPING.matcher(key).find() && disk.bytes() < bytes) {
        giveUp();
      }
    } catch (IOException e) {
      // The write will meet the same fault, and report it.
    }
  }

  /** Returns whether a write has been refused since the last call. */
  boolean hasRefused() {
    return refused.getAndSet(false);
  }

  /** As a write goes on, and before it is kept. */
  void requireRoomFor(String key) throws IOException {
    if (!BOOKKEEPING.matcher(key).find() && (disk.bytes() < margin || !(held || take()))) {
      refused.set(true);
      throw new IOException("No space left on device; prune or remove outputs, or delete inputs");
    }
  }

  private synchronized void giveUp() throws IOException {
    held = false;
    Files.deleteIfExists(file);
  }

  private synchronized boolean take() throws IOException {
    if (!held && disk.bytes() >= 2L * bytes) {
      held = true;
      try {
        Files.write(file, new byte[bytes]);
      } catch (IOException e) {
        // There was room, so this is another limit. The store must run with what reserve it got.
      }
    }
    return held;
  }
}
