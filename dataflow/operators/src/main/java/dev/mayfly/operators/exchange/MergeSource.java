package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the totals that a merge or a level adds up again. It fetches them all, and then delivers
 * them bucket by bucket. So the task's table holds only one bucket's groups at a time, and stays in
 * the processor's cache. If they come slowly or don't fit in memory, it goes in small rounds, and
 * its table keeps all the groups.
 *
 * <p>Its position only shows its progress, so its stage must not be split.
 */
public final class MergeSource implements Source {
  /** About what a core adds up in a second. Below this, it had better work while it fetches. */
  private static final double BYTES_PER_SECOND = 20e6;

  /** Fetching is timed for this long first, since it starts slowly. */
  private static final long TRIAL_NANOS = 600_000_000;

  /** The part of a round's positions that stands for fetching it. */
  private static final double FETCHING_PART = 0.3;

  private static final long SMALL_ROUND_BYTES = 1 << 20;

  /** Reads the buckets that the range of an early merge's task stands for. */
  public record PartSpec(List<Type> types, int buckets) implements Source.Spec {
    @Override
    public Source open(Setup setup) throws IOException {
      List<Read> reads = new ExchangeSource.PartSpec(types, buckets).reads(setup.context());
      return new MergeSource(types, setup, reads);
    }
  }

  /** Reads what the payload of a level's task lists. */
  public record ListedSpec(List<Type> types) implements Source.Spec {
    @Override
    public Source open(Setup setup) throws IOException {
      return new MergeSource(types, setup, Share.decode(setup.context().payload()).reads());
    }
  }

  private final TaskContext context;
  private final Fetcher fetcher;
  private final Blocks codec = new Blocks();
  private final Batch batch;
  private final long allBytes;

  /** A successor must make the same rounds, whatever its memory. */
  private long roundBytes;

  /** The blocks of this round. Those that have been delivered are null. */
  private final List<byte @Nullable []> blocks = new ArrayList<>();

  private Fetcher.Cursor roundStart = Fetcher.Cursor.START;
  private long bytesBefore;
  private long fetchedBytes;
  private long deliveredBytes;
  private boolean fetching = true;
  private final long openedAt = System.nanoTime();

  /** How many of this round's blocks have been delivered, by any attempt. */
  private int delivered;

  private boolean endedABucket;
  private long position;

  private MergeSource(List<Type> types, Setup setup, List<Read> reads) throws IOException {
    context = setup.context();
    allBytes = reads.stream().mapToLong(Read::length).sum();
    StateReader saved = setup.saved();
    if (saved == null) {
      boolean atOnce =
          allBytes <= setup.memory() && context.speeds().linkBytesPerSecond() >= BYTES_PER_SECOND;
      roundBytes = atOnce ? allBytes : Math.clamp(setup.memory() / 8, 1, SMALL_ROUND_BYTES);
    } else {
      roundBytes = saved.readLong();
      roundStart = Fetcher.Cursor.read(saved);
      bytesBefore = saved.readLong();
      delivered = saved.readInt();
    }
    fetcher = new Fetcher(setup, reads, roundStart);
    batch = new Batch(types);
    position = context.position();
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    endedABucket = false;
    if (fetching) {
      fetch();
      return NOTHING;
    }
    if (delivered == blocks.size()) {
      if (fetcher.isDone()) {
        position = context.end();
        return null;
      }
      startRound();
      return NOTHING;
    }
    byte[] block = Objects.requireNonNull(blocks.set(delivered++, null));
    deliveredBytes += block.length;
    endedABucket =
        roundBytes >= allBytes
            && delivered < blocks.size()
            && bucketOf(blocks.get(delivered)) != bucketOf(block);
    codec.decode(block, batch);
    context.countRows(batch.size());
    return batch;
  }

  private void fetch() throws IOException {
    long nanos = System.nanoTime() - openedAt;
    boolean slow =
        nanos > TRIAL_NANOS
            && (double) fetchedBytes < BYTES_PER_SECOND * 1e-9 * (double) (nanos - TRIAL_NANOS / 2);
    // Once a block has been delivered, the order is fixed.
    if (slow && delivered == 0 && roundBytes >= allBytes) {
      roundBytes = Math.max(fetchedBytes, Math.min(roundBytes, SMALL_ROUND_BYTES));
    }
    if (fetcher.isDone() || fetchedBytes >= roundBytes) {
      // The sort is stable, so every attempt comes to the same order.
      blocks.sort(Comparator.comparingInt(MergeSource::bucketOf));
      for (int index = 0; index < delivered; index++) {
        deliveredBytes += Objects.requireNonNull(blocks.set(index, null)).length;
      }
      fetching = false;
      return;
    }
    byte[] block = fetcher.poll();
    if (block != null) {
      blocks.add(block);
      fetchedBytes += block.length;
    }
  }

  private static int bucketOf(byte @Nullable [] block) {
    return Blocks.bucket(Objects.requireNonNull(block));
  }

  private void startRound() {
    roundStart = fetcher.cursor();
    bytesBefore += fetchedBytes;
    fetchedBytes = 0;
    deliveredBytes = 0;
    delivered = 0;
    blocks.clear();
    fetching = true;
  }

  @Override
  public boolean endedItsKeys() {
    return endedABucket;
  }

  @Override
  public long position() {
    double done =
        (double) bytesBefore
            + FETCHING_PART * (double) fetchedBytes
            + (1 - FETCHING_PART) * (double) deliveredBytes;
    long span = context.end() - context.start();
    long reached = (long) ((double) span * done / (double) Math.max(1, allBytes));
    position = Math.max(position, context.start() + Math.min(reached, span - 1));
    return position;
  }

  @Override
  public String place(int row) {
    return "the output of an earlier stage";
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeLong(roundBytes);
    roundStart.save(out);
    out.writeLong(bytesBefore);
    out.writeInt(delivered);
  }

  @Override
  public void close() {
    fetcher.close();
  }
}
