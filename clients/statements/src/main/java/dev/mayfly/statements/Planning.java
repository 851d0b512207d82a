package dev.mayfly.statements;

import dev.mayfly.catalogs.Remotes;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.catalogs.reading.SystemTables;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.WholeObjects;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.operators.scalar.SessionTime;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What every planning of one statement or job runs under: its clock, its zone and its catalog. */
record Planning(MayflyClient client, SystemTables system, InstantSource clock, ZoneId zone) {
  /** A mistake in a statement about a busy table is met this often too. */
  private static final int MOST_PLANS = 3;

  interface Step<I, T> {
    T with(I means) throws IOException;
  }

  /**
   * Runs a step, and again if it fails while a table changes. Each run reads the clock once, when
   * it first needs the time.
   */
  <T> T run(StoreCatalog storage, Step<CatalogReader, T> step) throws IOException {
    for (int plans = 1; ; plans++) {
      WatchedEntries entries = new WatchedEntries(client.api().catalog()::read);
      CatalogReader catalog =
          new CatalogReader(
              entries,
              storage,
              client.bucket(),
              new WholeObjects(client),
              Remotes.of(client.api()),
              system,
              client.api()::me);
      AtomicReference<@Nullable Instant> now = new AtomicReference<>();
      InstantSource once =
          () ->
              Objects.requireNonNull(
                  now.updateAndGet(read -> read == null ? clock.instant() : read));
      try {
        return new SessionTime(once, zone, storage::willReadClock).during(() -> step.with(catalog));
      } catch (UnavailableException | InterruptedIOException e) {
        throw e;
      } catch (IOException | RuntimeException e) {
        if (plans == MOST_PLANS || !entries.haveMoved()) {
          throw e;
        }
      }
    }
  }
}
