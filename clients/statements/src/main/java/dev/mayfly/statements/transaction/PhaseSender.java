package dev.mayfly.statements.transaction;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.PhaseStatus;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.tables.commit.PrivateCommit;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Stays with a transaction's job, and submits each of its phases when the one before has finished.
 */
public record PhaseSender(MayflyClient client, Planner planner) {
  private static final Duration BETWEEN_SIGNS = Duration.ofSeconds(1);
  private static final int MOST_REASON = 2000;

  /** Runs a planning under the transaction's clock. */
  @FunctionalInterface
  public interface Planner {
    PlannedTransaction run(StoreCatalog storage, Planning planning) throws IOException;
  }

  /** Plans a phase. */
  @FunctionalInterface
  public interface Planning {
    PlannedTransaction with(CatalogReader cluster) throws IOException;
  }

  /**
   * Returns once the job needs this client no more: it has its last phase, it has ended, or another
   * client's plan has started it. If a phase can't be planned, the job has failed when this throws.
   */
  public JobStatus sendAfter(Phase first, JobStatus job) throws IOException {
    AtomicReference<Phase> last = new AtomicReference<>(first);
    while (true) {
      PhaseStatus status = client.api().catalog().phase(job.id(), first.sender());
      if (!status.isOpen()) {
        return client.api().status(job.id());
      } else if (status.result() != null) {
        send(job, Objects.requireNonNull(last.get()), status.result(), last::set);
      }
    }
  }

  private void send(JobStatus job, Phase before, Head result, Consumer<Phase> planned)
      throws IOException {
    Thread signs = Thread.startVirtualThread(() -> showSigns(job.id(), before.sender()));
    try {
      Planning next =
          cluster -> {
            Phase phase = before.next(read(result, cluster.storage()), cluster);
            planned.accept(phase);
            return phase.plan();
          };
      var _ = client.submitPhase(job, storage -> planner.run(storage, next), before.storage());
    } catch (UnavailableException | InterruptedIOException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      if (UnavailableException.isStorageDown(e)) {
        throw new UnavailableException(String.valueOf(e.getMessage()));
      }
      String why = Objects.requireNonNullElse(e.getMessage(), e.toString());
      client
          .api()
          .catalog()
          .failPhase(
              job.id(),
              new PhaseStatus.Failure(
                  before.number() + 1, why.substring(0, Math.min(why.length(), MOST_REASON))));
      // The phase may have got in after all, or a conflict, a loss or a cancel may have been the
      // cause.
      JobStatus now = client.api().status(job.id());
      if (now.failure() != null
          && !now.needsANewPlan()
          && why.startsWith(now.failure().message())) {
        throw e;
      }
    } finally {
      signs.interrupt();
    }
  }

  private static PrivateCommit.Made read(Head result, StoreCatalog storage) throws IOException {
    try (InputStream in =
        storage.read(new InputFile(result.key(), result.size(), ""), 0, result.size())) {
      byte[] bytes = in.readAllBytes();
      if ((int) Hashes.crc32c(bytes) != result.crc32c()) {
        throw new IOException(result.key() + " is damaged: it fails its checksum");
      }
      return PrivateCommit.Made.read(bytes);
    }
  }

  /** A planning may take longer than the leader waits for a silent client. */
  private void showSigns(String job, String sender) {
    try {
      do {
        Thread.sleep(BETWEEN_SIGNS);
      } while (isOpen(job, sender));
    } catch (InterruptedException planned) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isOpen(String job, String sender) {
    try {
      return client.api().catalog().phase(job, sender).isOpen();
    } catch (IOException notKnown) {
      return true;
    }
  }
}
