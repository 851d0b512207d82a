package dev.mayfly.gateway.planning;

import dev.mayfly.gateway.protocol.Content;
import dev.mayfly.gateway.protocol.StatementError;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The answers that are being made, or wait for their clients, by submit key. They only save work,
 * since planning a try twice starts one job. So one that has no room goes to the requests that are
 * waiting for it, and is made again for any later one. Thread-safe.
 */
final class WaitingAnswers {
  private static final Duration KEEP = Duration.ofSeconds(30);

  private record Kept(long number, String user, CompletableFuture<PlanAnswer> answer, long bytes) {}

  private final Budget memory;
  private final Map<String, Kept> byKey = new HashMap<>();
  private long begun;

  WaitingAnswers(long mostBytes) {
    memory = new Budget(mostBytes);
  }

  synchronized @Nullable CompletableFuture<PlanAnswer> find(String key) {
    Kept kept = byKey.get(key);
    return kept == null ? null : kept.answer();
  }

  /** Returns an answer for the caller to complete. */
  synchronized CompletableFuture<PlanAnswer> expect(String user, String key) {
    var kept = new Kept(++begun, user, new CompletableFuture<>(), 0);
    giveBack(byKey.put(key, kept));
    var _ = kept.answer().whenComplete((answer, _) -> keep(key, kept, 2 * lengthOf(answer)));
    return kept.answer();
  }

  /** Call once a client has the answer. */
  @SuppressWarnings("ReferenceEquality") // A later try under the same key has another.
  synchronized void taken(String key, @Nullable CompletableFuture<PlanAnswer> answer) {
    if (answer != null && answer == find(key)) {
      giveBack(byKey.remove(key));
    }
  }

  private synchronized void keep(String key, Kept made, long bytes) {
    if (byKey.remove(key, made) && memory.tryTake(made.user(), bytes)) {
      // The timer must not hold the answer.
      long number = made.number();
      byKey.put(key, new Kept(number, made.user(), made.answer(), bytes));
      CompletableFuture.delayedExecutor(KEEP.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> expire(key, number));
    }
  }

  private synchronized void expire(String key, long number) {
    Kept kept = byKey.get(key);
    if (kept != null && kept.number() == number) {
      giveBack(byKey.remove(key));
    }
  }

  private void giveBack(@Nullable Kept gone) {
    if (gone != null) {
      memory.giveBack(gone.user(), gone.bytes());
    }
  }

  private static long lengthOf(@Nullable PlanAnswer answer) {
    return switch (answer) {
      case PlanAnswer.Done(Content content) ->
          (long) content.columns().length()
              + String.valueOf(content.rows()).length()
              + content.headers().toString().length();
      case PlanAnswer.Failed(StatementError error) -> error.message().length();
      case null, default -> 0;
    };
  }
}
