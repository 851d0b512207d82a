package dev.mayfly.storage.s3;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Sends a request about each of many keys or nodes, a few at a time. */
public final class AtOnce {
  private static final int WIDTH = 16;

  public interface Question {
    boolean ask(String key) throws IOException;
  }

  private AtOnce() {}

  /** Returns the keys whose answer is no. The first failure ends the rest. */
  public static List<String> failing(List<String> keys, Question question) throws IOException {
    if (keys.size() <= 1) {
      return keys.isEmpty() || question.ask(keys.getFirst()) ? List.of() : keys;
    }
    ExecutorService threads =
        Executors.newFixedThreadPool(WIDTH, Thread.ofPlatform().name("storage").daemon().factory());
    try {
      List<Future<Boolean>> answers =
          keys.stream().map(key -> threads.submit(() -> question.ask(key))).toList();
      List<String> failing = new ArrayList<>();
      for (int i = 0; i < keys.size(); i++) {
        if (!answers.get(i).get()) {
          failing.add(keys.get(i));
        }
      }
      return failing;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while asking about " + keys.getFirst());
    } finally {
      threads.shutdownNow();
    }
  }
}
