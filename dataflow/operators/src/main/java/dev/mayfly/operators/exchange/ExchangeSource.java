package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a task's {@link Share} of earlier stages. Its reads are laid end to end over the positions
 * {@code [0, SPAN)}, and a task takes those that start in its range. The position passes a read's
 * start as soon as it begins, so no split can cut through one.
 */
public final class ExchangeSource implements Source {
  public static final long SPAN = 1L << 40;

  /** Up to here, one task takes less time over an exchange than its readers' requests would. */
  private static final long GATHERED_BYTES = 2 << 20;

  /**
   * Reads what the payload lists, and the payload's buckets of the stage's first {@code inputs}.
   *
   * @param gathers whether the first task takes all buckets if they turn out to be small. Every
   *     task sees the same committed segments, so the others know to take none. One choice covers
   *     all inputs, since a key can have rows in each.
   */
  public record Spec(List<Type> types, int inputs, boolean gathers) implements Source.Spec {
    @Override
    public Source open(Setup setup) throws IOException {
      Share share = Share.decode(setup.context().payload());
      List<Contents> listed = new ArrayList<>();
      for (int input = 0; input < inputs; input++) {
        listed.addAll(Contents.of(setup.context(), input));
      }
      List<Read> reads = new ArrayList<>(share.reads());
      if (!gathers || listed.stream().mapToLong(Contents::heapBytes).sum() > GATHERED_BYTES) {
        reads.addAll(Read.of(listed, share.buckets()));
      } else if (share.buckets().from() == 0) {
        reads.addAll(Read.of(listed, Buckets.ALL));
      }
      return new ExchangeSource(types, setup, reads, listed, 0, SPAN);
    }
  }

  /** Reads the buckets that the range of a merge's task stands for, from every input segment. */
  public record PartSpec(List<Type> types, int buckets) implements Source.Spec {
    @Override
    public Source open(Setup setup) throws IOException {
      TaskContext context = setup.context();
      return new ExchangeSource(
          types, setup, reads(context), Contents.of(context, 0), context.start(), context.end());
    }

    List<Read> reads(TaskContext context) {
      Buckets own = new Buckets(bucketAt(context.start()), bucketAt(context.end()), buckets);
      return Read.of(Contents.of(context, 0), own);
    }

    private int bucketAt(long position) {
      return (int) (position * buckets / TaskGraph.Merging.POSITIONS);
    }
  }

  /** The position of each of this task's reads. */
  private final List<Long> starts = new ArrayList<>();

  private final TaskContext context;
  private final double positionsPerByte;
  private final Fetcher fetcher;
  private final Blocks codec = new Blocks();
  private final Batch batch;
  private final long end;
  private final long expectedGroups;
  private long position;

  /**
   * Lays reads over {@code [from, to)}. Those segments that are known tell how many groups come.
   */
  private ExchangeSource(
      List<Type> types, Setup setup, List<Read> all, List<Contents> known, long from, long to)
      throws IOException {
    context = setup.context();
    GroupSketch groups = new GroupSketch();
    long allBytes = 0;
    for (Contents segment : known) {
      segment.addGroupsTo(groups);
      allBytes += segment.object().size();
    }
    long total = 0;
    for (Read read : all) {
      total += read.length();
    }
    expectedGroups = (long) (groups.estimate() * (double) total / (double) Math.max(1, allBytes));
    positionsPerByte = (double) (to - from - all.size()) / (double) Math.max(1, total);
    List<Read> own = new ArrayList<>();
    long before = 0;
    for (int index = 0; index < all.size(); index++) {
      long start = from + index + positions(before);
      if (start >= context.start() && start < context.end()) {
        own.add(all.get(index));
        starts.add(start);
      }
      before += all.get(index).length();
    }
    StateReader saved = setup.saved();
    fetcher =
        new Fetcher(setup, own, saved == null ? Fetcher.Cursor.START : Fetcher.Cursor.read(saved));
    batch = new Batch(types);
    position = context.position();
    end = context.end();
  }

  private long positions(long bytes) {
    return (long) ((double) bytes * positionsPerByte);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (fetcher.isDone()) {
      position = end;
      return null;
    }
    Fetcher.Cursor cursor = fetcher.cursor();
    long start = starts.get(cursor.index());
    long reached = Math.min(start + positions(cursor.offset()), end - 1);
    position = Math.max(position, Math.max(start + 1, reached));
    byte[] block = fetcher.poll();
    if (block == null) {
      return NOTHING;
    }
    codec.decode(block, batch);
    context.countRows(batch.size());
    return batch;
  }

  @Override
  public boolean isNearlyFetched() {
    return fetcher.isNearlyFetched();
  }

  @Override
  public long expectedGroups() {
    return expectedGroups;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public String place(int row) {
    return "the output of an earlier stage";
  }

  @Override
  public void save(StateWriter out) throws IOException {
    fetcher.cursor().save(out);
  }

  @Override
  public void close() {
    fetcher.close();
  }
}
