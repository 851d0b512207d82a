package dev.mayfly.worker.lambda;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Asks the kernel for huge pages for the heap, once work shows that it needs much of it. Large
 * tables are then quicker to fill and to search: see journal/a-workers-cycles.md. The JVM's own
 * option would add 24 MB to every worker, however small. Only the task thread uses it.
 */
public final class HugePages {
  private static final int MADV_HUGEPAGE = 14;

  /** A small query stays below this. */
  private static final long USED_BYTES = 40 << 20;

  /** A smaller function has no room for the rounding. */
  private static final long LEAST_HEAP = 512 << 20;

  private final Runtime heap = Runtime.getRuntime();
  private boolean settled = heap.maxMemory() < LEAST_HEAP;

  private record Mapping(long start, long bytes) {}

  /** Asks if it is time to. Cheap enough to call after every step. */
  public void check() {
    if (settled || heap.totalMemory() - heap.freeMemory() < USED_BYTES) {
      return;
    }
    settled = true;
    try {
      heapIn(Files.readAllLines(Path.of("/proc/self/maps")), heap.maxMemory())
          .ifPresent(found -> Libc.call("madvise", found.start(), found.bytes(), MADV_HUGEPAGE));
    } catch (IOException e) {
      // Small pages only cost time, as they do where the kernel refuses.
    }
  }

  /** The JVM maps its whole heap as it starts, and nothing else of that size that is writable. */
  private static Optional<Mapping> heapIn(List<String> maps, long heapBytes) {
    for (String line : maps) {
      int dash = line.indexOf('-');
      int space = line.indexOf(' ');
      long start = Long.parseUnsignedLong(line, 0, dash, 16);
      long bytes = Long.parseUnsignedLong(line, dash + 1, space, 16) - start;
      if (bytes >= heapBytes && line.startsWith(" rw-p ", space)) {
        return Optional.of(new Mapping(start, bytes));
      }
    }
    return Optional.empty();
  }
}
