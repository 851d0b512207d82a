package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.operators.hash.Partitioner;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Spool;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Writes rows as partitioned segments. A checkpoint does not end a segment: blocks that are still
 * in memory are saved as state, so consumers read as many segments with checkpoints as without.
 */
public final class ExchangeWriter implements Sink {
  private static final long MAX_SEGMENT_BYTES = 128 << 20;
  private static final long MAX_STAGED_BYTES = 8 << 20;
  private static final int STAGED_ROWS_PER_PARTITION = 1024;

  /** Rows go to the partition that their {@code keys} hash to. */
  public record Spec(List<Type> types, int[] keys, int partitions) implements Sink.Spec {
    @Override
    public Sink open(Setup setup) throws IOException {
      return new ExchangeWriter(this, setup);
    }
  }

  private final Setup setup;
  private final int partitions;
  private final Partitioner partitioner;
  private final Blocks codec = new Blocks();
  private final Batch staged;
  private final List<byte[]> blocks = new ArrayList<>();
  private long bytes;

  /** The first {@link #journaled} of the blocks, as the last checkpoint has them. */
  private final Spool journal;

  private final Spool reloading;
  private int journaled;

  private ExchangeWriter(Spec spec, Setup setup) throws IOException {
    this.setup = setup;
    this.partitions = spec.partitions();
    this.partitioner = new Partitioner(spec.types(), spec.keys(), partitions);
    this.staged = new Batch(spec.types());
    this.journal = setup.spool(setup.memory());
    this.reloading = journal.copy();
  }

  @Override
  public boolean prepare() throws IOException {
    for (long end = Operator.sliceEnd(); !reloading.isEmpty() && System.nanoTime() - end < 0; ) {
      reloadBlock();
    }
    return reloading.isEmpty();
  }

  private void reloadBlock() throws IOException {
    hold(Objects.requireNonNull(reloading.poll()));
    journaled++;
  }

  @Override
  public void add(Batch batch) throws IOException {
    staged.appendRange(batch, 0, batch.size());
    if (staged.size() >= partitions * STAGED_ROWS_PER_PARTITION
        || staged.usedBytes() > Math.min(MAX_STAGED_BYTES, setup.memory() / 4)) {
      encodeStaged();
      if (bytes > Math.min(MAX_SEGMENT_BYTES, setup.memory() / 2)) {
        finish();
      }
    }
  }

  private void encodeStaged() throws IOException {
    partitioner.deal(staged, 0, (partition, rows) -> hold(codec.encode(rows, partition)));
    staged.clear();
  }

  private void hold(byte[] block) {
    blocks.add(block);
    bytes += block.length;
  }

  @Override
  public void finish() throws IOException {
    encodeStaged();
    if (blocks.isEmpty()) {
      return;
    }
    blocks.sort(Comparator.comparingInt(Blocks::partition));
    long[] partitionBytes = new long[partitions];
    long rows = 0;
    for (byte[] block : blocks) {
      partitionBytes[Blocks.partition(block)] += block.length;
      rows += Blocks.rows(block);
    }
    SegmentLayout layout = SegmentLayout.choose(partitionBytes);
    ObjectWriter out = setup.context().createSegment(layout.extension);
    layout.write(out, blocks, partitionBytes);
    out.finish(rows);
    blocks.clear();
    bytes = 0;
    journal.clear();
    journaled = 0;
  }

  @Override
  public void save(StateWriter out) throws IOException {
    encodeStaged();
    for (; journaled < blocks.size(); journaled++) {
      journal.add(blocks.get(journaled));
    }
    journal.save(out);
  }

  @Override
  public void close() throws IOException {
    reloading.close();
  }
}
