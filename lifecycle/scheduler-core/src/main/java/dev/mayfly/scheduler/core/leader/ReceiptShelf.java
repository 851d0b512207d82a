package dev.mayfly.scheduler.core.leader;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.Receipt;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Receipts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Writes jobs' receipts, keeps the newest, and reads back those that the log has lost. */
record ReceiptShelf(LeaderContext context, Chores chores, Vouching vouching) {
  private static final int LONGEST_BYTES = 8 << 20;
  private static final long MOST_BYTES_READ = 64L << 20;
  private static final int READ_AT_ONCE = 16;

  /** Job ids are random, so one job in 256 clears out the old receipts. */
  private static final String CLEARS_OUT = "00";

  /**
   * @param lost oldest first
   * @param voided the jobs that an accepted loss has found to have no result
   */
  record Contents(List<Lost> lost, Set<String> voided) {}

  /** A receipt that the log lacks. */
  record Lost(ReceiptKey key, Receipt receipt) {
    String path() {
      return receipt.getReservation().getOutput();
    }

    long version() {
      return receipt.getSeal().getVersion();
    }
  }

  /**
   * Calls back once the job's receipt is stored, if it has one. Its manifest must wait for that.
   */
  void write(Job job, Runnable then) {
    Receipts.keyOf(job)
        .ifPresentOrElse(
            key ->
                chores.run(
                    job,
                    new Effect.Put(key.toString(), Receipts.of(context.state, job).toByteString()),
                    () -> job.state() == JobState.PUBLISHING,
                    _ -> {
                      then.run();
                      if (job.id().endsWith(CLEARS_OUT)) {
                        list(this::clearOut);
                      }
                    }),
            then);
  }

  private void list(Consumer<List<String>> then) {
    chores.runForAll(
        new Effect.ListKeys(ReceiptKey.PREFIX),
        listed -> then.accept(((Event.Listed) listed).keys()));
  }

  /** A receipt sorts before the object that voids it, so it never outlasts that. */
  private void clearOut(List<String> keys) {
    if (keys.size() > Receipts.MOST) {
      List<String> old = List.copyOf(keys.subList(0, keys.size() - Receipts.MOST));
      vouching.mark(() -> chores.runForAll(new Effect.Delete(old), _ -> {}));
    }
  }

  void makeVoid(ReceiptKey key, Runnable then) {
    chores.runForAll(new Effect.Put(key.voided(), ByteString.EMPTY), _ -> then.run());
  }

  /** Calls back with the newest receipts of jobs that the log does not know to have published. */
  void findLost(Consumer<Contents> then) {
    list(
        keys -> {
          Set<String> settled = Receipts.settled(context.state);
          List<ReceiptKey> all =
              keys.stream().flatMap(key -> ReceiptKey.parse(key).stream()).toList();
          // What the log has dropped for lack of room must not come back as its newest results.
          boolean overflowed = Receipts.haveOverflowed(context.state);
          long oldest =
              all.stream()
                  .filter(key -> overflowed && settled.contains(key.job()))
                  .mapToLong(ReceiptKey::marker)
                  .min()
                  .orElse(0);
          List<List<ReceiptKey>> batches =
              all.reversed().stream()
                  .filter(key -> key.marker() >= oldest && !settled.contains(key.job()))
                  .limit(Receipts.MOST)
                  .gather(Gatherers.windowFixed(READ_AT_ONCE))
                  .toList();
          Set<String> voided =
              keys.stream()
                  .flatMap(key -> ReceiptKey.jobVoidedBy(key).stream())
                  .collect(Collectors.toSet());
          new Reading(lost -> then.accept(new Contents(lost, voided))).read(batches);
        });
  }

  /** One pass over receipts, newest first, until they have no more room. */
  private final class Reading {
    private final Consumer<List<Lost>> then;
    private final List<Lost> found = new ArrayList<>();
    private long bytes;

    Reading(Consumer<List<Lost>> then) {
      this.then = then;
    }

    void read(List<List<ReceiptKey>> batches) {
      if (batches.isEmpty() || bytes > MOST_BYTES_READ) {
        found.sort(Comparator.comparing(lost -> lost.key().toString()));
        then.accept(found);
      } else {
        Steps.forAll(
            batches.getFirst(), this::read, () -> read(batches.subList(1, batches.size())));
      }
    }

    private void read(ReceiptKey key, Runnable done) {
      chores.runForAll(
          new Effect.Get(key.toString(), LONGEST_BYTES),
          result -> {
            ByteString stored = ((Event.Got) result).bytes();
            bytes += stored.size();
            parse(key, stored).ifPresent(receipt -> found.add(new Lost(key, receipt)));
            done.run();
          });
    }
  }

  /** Anyone with the bucket's key can store anything there, and it is about to be logged. */
  private static Optional<Receipt> parse(ReceiptKey key, ByteString stored) {
    try {
      Receipt receipt = Receipt.parseFrom(stored);
      ReserveJob job = receipt.getReservation();
      var _ = new ManifestKey(job.getOutput(), receipt.getSeal().getVersion(), key.job());
      boolean sound =
          job.getJob().equals(key.job())
              && !job.getRemove()
              && job.getReadVersion() >= 0
              && job.getReadVersion() < receipt.getSeal().getVersion()
              && receipt.getSeal().getMarker() == key.marker()
              && OutputPaths.normalise(job.getOutput()).equals(job.getOutput());
      return sound ? Optional.of(receipt) : Optional.empty();
    } catch (InvalidProtocolBufferException | IllegalArgumentException notAReceipt) {
      return Optional.empty();
    }
  }
}
