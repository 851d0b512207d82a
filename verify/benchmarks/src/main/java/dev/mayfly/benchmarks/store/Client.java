package dev.mayfly.benchmarks.store;

import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.SplittableRandom;

/** Sends one request at a time, as one worker. */
final class Client {
  private final ObjectStore store;
  private final String prefix;
  private final SplittableRandom random = new SplittableRandom();
  private long largeObjects;

  Client(ObjectStore store, String prefix) {
    this.store = store;
    this.prefix = prefix;
  }

  /** Sends requests until a time, and counts them. It sends at least one. */
  long load(Phase phase, byte[] body, long untilMillis) throws IOException {
    long requests = 0;
    do {
      switch (phase) {
        case LARGE_WRITES -> store.put(prefix + largeObjects++, body);
        case SMALL_WRITES -> store.put(prefix + "small-" + requests, body);
        case LARGE_READS, SMALL_READS -> read(phase.bytes);
      }
      requests++;
    } while (System.currentTimeMillis() < untilMillis);
    return requests;
  }

  private void read(int bytes) throws IOException {
    long offset = random.nextLong(Phase.LARGE_WRITES.bytes - bytes + 1);
    try (InputStream in = store.read(prefix + random.nextLong(largeObjects), offset, bytes, null)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
  }
}
