package dev.mayfly.scheduler.core.leader.history;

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
import dev.mayfly.scheduler.core.state.bucket.Receipts;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Writes jobs' receipts, keeps the newest, and reads back those that the log has lost. */
public record ReceiptShelf(LeaderContext context, Chores chores, Vouching vouching) {
  private static final int LONGEST_BYTES = 8 << 20;
  private static final int READ_AT_ONCE = 16;
  private static final Effect.ListKeys LIST = new Effect.ListKeys(ReceiptKey.PREFIX);

  /** Job ids are random, so one job in 256 clears out the old receipts. */
  private static final String CLEARS_OUT = "00";

  /** A receipt that the log lacks. Its sources are not held, since each can have thousands. */
  record Lost(ReceiptKey key, String path, long version) {}

  /**
   * @param lost oldest first
   * @param sources the jobs among those whose results another has read
   * @param stored the jobs of all receipts
   * @param clearedUpTo the marker up to which receipts may have been cleared out, or below zero
   */
  record Contents(List<Lost> lost, Set<String> sources, Set<String> stored, long clearedUpTo) {
    /** A receipt comes before its manifest, so such a job has never published on this disk. */
    boolean neverHad(ReceiptKey receipt) {
      return receipt.marker() > clearedUpTo && !stored.contains(receipt.job());
    }
  }

  /**
   * Calls back once the job's receipt is stored, if it has one. Its manifest must wait for that.
   */
  public void write(Job job, Runnable then) {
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
                        chores.runForAll(LIST, listed -> clearOut(((Event.Listed) listed).keys()));
                      }
                    }),
            then);
  }

  private void clearOut(List<String> keys) {
    if (keys.size() > Receipts.MOST) {
      List<String> old = List.copyOf(keys.subList(0, keys.size() - Receipts.MOST));
      vouching.mark(() -> chores.runForAll(new Effect.Delete(old), _ -> {}));
    }
  }

  /** Finds the newest receipts of jobs that the log does not know to have published. */
  void findLost(DiskWitness witness, Consumer<Contents> then) {
    witness.run(
        LIST,
        listed -> {
          List<String> keys = ((Event.Listed) listed).keys();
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
          List<ReceiptKey> unknown =
              all.reversed().stream()
                  .filter(key -> key.marker() >= oldest && !settled.contains(key.job()))
                  .limit(Receipts.MOST)
                  .toList();
          Set<String> jobs = unknown.stream().map(ReceiptKey::job).collect(Collectors.toSet());
          Contents found =
              new Contents(
                  new ArrayList<>(),
                  new HashSet<>(),
                  all.stream().map(ReceiptKey::job).collect(Collectors.toSet()),
                  keys.size() < Receipts.MOST || all.isEmpty() ? -1 : all.getFirst().marker());
          read(
              witness,
              unknown.reversed(),
              (key, receipt, done) -> {
                receipt.getReservation().getReadsList().stream()
                    .flatMap(read -> ManifestKey.parse(read).map(ManifestKey::job).stream())
                    .filter(jobs::contains)
                    .forEach(found.sources()::add);
                found
                    .lost()
                    .add(
                        new Lost(
                            key,
                            receipt.getReservation().getOutput(),
                            receipt.getSeal().getVersion()));
                done.run();
              },
              () -> then.accept(found));
        });
  }

  /** Is given a receipt, and calls back when it has no more need of it. */
  interface Reader {
    void take(ReceiptKey key, Receipt receipt, Runnable done);
  }

  /** Passes on the sound ones of these receipts in order, and holds only a few at a time. */
  static void read(DiskWitness witness, List<ReceiptKey> keys, Reader reader, Runnable then) {
    Steps.inBatches(
        keys,
        READ_AT_ONCE,
        (batch, next) -> {
          Map<ReceiptKey, Receipt> sound = new HashMap<>();
          Steps.forAll(
              batch,
              (key, done) ->
                  witness.run(
                      new Effect.Get(key.toString(), LONGEST_BYTES),
                      got -> {
                        parse(key, ((Event.Got) got).bytes())
                            .ifPresent(receipt -> sound.put(key, receipt));
                        done.run();
                      }),
              () ->
                  Steps.forAll(
                      batch.stream().filter(sound::containsKey).toList(),
                      (key, done) -> reader.take(key, Objects.requireNonNull(sound.get(key)), done),
                      next));
        },
        then);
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
