package dev.mayfly.gateway.flow;

import dev.mayfly.manifest.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes a result's next page while its client reads the last. It only saves time: a page that was
 * not made ahead, here or at all, is made when it is asked for. Thread-safe.
 */
public final class PagesAhead {
  private static final int MOST_PAGES = 4;
  private static final Duration KEEP = Duration.ofSeconds(2);

  private final ResultPages pages;
  private final Semaphore room = new Semaphore(MOST_PAGES);
  private final Map<Cursor.Reading, FutureTask<ResultPages.Page>> ahead = new ConcurrentHashMap<>();

  public PagesAhead(ResultPages pages) {
    this.pages = pages;
  }

  ResultPages.Page read(String user, Cursor.Reading at) throws IOException, InterruptedException {
    FutureTask<ResultPages.Page> begun = ahead.remove(at);
    ResultPages.Page made = begun == null ? null : take(begun);
    ResultPages.Page page = made == null ? pages.read(user, at, null) : made;
    if (page.next() != null) {
      begin(user, page.next(), null);
    }
    return page;
  }

  /**
   * Begins the first page of a result that is sealed. Only its job's success leads to that page.
   */
  void expect(String user, String statement, Manifest sealed) {
    begin(user, new Cursor.Reading(statement, sealed.key().toString(), 0, 0), sealed);
  }

  /** Returns null after a failure, whose cause may have passed. */
  private ResultPages.@Nullable Page take(FutureTask<ResultPages.Page> begun)
      throws InterruptedException {
    room.release();
    try {
      return begun.get();
    } catch (ExecutionException e) {
      return null;
    }
  }

  private void begin(String user, Cursor.Reading at, @Nullable Manifest known) {
    if (!room.tryAcquire()) {
      return;
    }
    var page = new FutureTask<>(() -> pages.read(user, at, known));
    if (ahead.putIfAbsent(at, page) != null) {
      room.release();
      return;
    }
    Thread.startVirtualThread(page);
    // The timer must not hold the page itself, which would outlive its place in the room.
    CompletableFuture.delayedExecutor(KEEP.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> drop(at));
  }

  private void drop(Cursor.Reading at) {
    FutureTask<ResultPages.Page> unwanted = ahead.remove(at);
    if (unwanted != null) {
      unwanted.cancel(true);
      room.release();
    }
  }
}
