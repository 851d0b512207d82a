package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.formats.TableOptions;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Lists a plan's locations side by side, since each takes several requests in turn. A location is
 * listed once, so that every scan of it sees the same files.
 */
final class Listings implements AutoCloseable {
  private static final int WIDTH = 8;

  private final Catalog catalog;
  private final Previews previews;
  private final Map<List<?>, Future<List<InputFile>>> listings = new HashMap<>();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(WIDTH, Thread.ofPlatform().name("listing").daemon().factory());

  Listings(Catalog catalog) {
    this.catalog = catalog;
    this.previews = new Previews(catalog::read);
  }

  Previews previews() {
    return previews;
  }

  Speeds speeds() {
    return catalog.speeds();
  }

  /** Starts on every table. A failure is reported when its files are asked for. */
  Plan start(Plan plan) {
    previews.note(plan);
    // An index is asked only once the conditions are known, since they spare most of its reads.
    if (plan instanceof Plan.Scan scan && scan.index() == null) {
      var _ = listing(scan);
    }
    return Plans.mapInputs(plan, this::start);
  }

  List<InputFile> files(Plan.Scan scan) {
    try {
      return listing(scan).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new InterruptedIOException("interrupted while listing"));
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case IOException cause -> new UncheckedIOException(cause);
        case RuntimeException cause -> cause;
        case Error cause -> throw cause;
        case null, default -> new IllegalStateException(e);
      };
    }
  }

  private Future<List<InputFile>> listing(Plan.Scan scan) {
    FileIndex index = scan.index();
    if (index != null) {
      return listings.computeIfAbsent(
          List.of(index, scan.conditions()),
          _ -> threads.submit(() -> index.files(scan.conditions())));
    }
    Catalog.HiddenFiles hidden = TableOptions.parse(scan.options()).hiddenFiles();
    return listings.computeIfAbsent(
        List.of(scan.location(), hidden),
        _ -> threads.submit(() -> catalog.resolve(scan.location(), hidden)));
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
