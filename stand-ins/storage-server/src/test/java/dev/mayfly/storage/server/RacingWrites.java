package dev.mayfly.storage.server;

import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Writes each key twice at once, and cuts the slower write off just after the faster's answer. */
final class RacingWrites {
  private static final int WRITERS = 4;
  private static final byte[] BYTES = Fixtures.random(200_000);

  private RacingWrites() {}

  /** Returns the acknowledged keys that then can't be read, and how many writes were cut off. */
  static Outcome run(ObjectStore store, int keys) throws Exception {
    return run(store, "race/", keys);
  }

  static Outcome run(ObjectStore store, String prefix, int keys) throws Exception {
    List<Future<Integer>> writers = new ArrayList<>();
    // Interrupting a virtual thread closes the socket that it waits on.
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int writer = 0; writer < WRITERS; writer++) {
        int first = writer;
        writers.add(threads.submit(() -> race(store, prefix, threads, first, keys)));
      }
      int cut = 0;
      for (Future<Integer> writer : writers) {
        cut += writer.get();
      }
      return new Outcome(lost(store, prefix, keys), cut);
    }
  }

  record Outcome(List<String> lost, int cutOff) {}

  private static int race(
      ObjectStore store, String prefix, ExecutorService threads, int first, int keys)
      throws Exception {
    Random random = new Random(first);
    int cut = 0;
    for (int number = first; number < keys; number += WRITERS) {
      String key = prefix + number;
      Callable<String> put = () -> store.put(key, BYTES);
      CompletionService<String> answers = new ExecutorCompletionService<>(threads);
      List<Future<String>> both = List.of(answers.submit(put), answers.submit(put));
      answers.take().get();
      Thread.sleep(random.nextInt(20));
      for (Future<String> write : both) {
        cut += write.cancel(true) ? 1 : 0;
      }
    }
    return cut;
  }

  private static List<String> lost(ObjectStore store, String prefix, int keys) {
    List<String> lost = new ArrayList<>();
    for (int number = 0; number < keys; number++) {
      try {
        if (!Arrays.equals(store.get(prefix + number), BYTES)) {
          lost.add(number + " differs");
        }
      } catch (IOException e) {
        lost.add(e.toString());
      }
    }
    return lost;
  }
}
