package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.hash.Partitioner;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as segments, in order of their buckets. A checkpoint ends a segment only if that is
 * large enough to be worth a reader's request. Fewer rows are saved as state.
 */
public final class ExchangeWriter implements Sink {
  /** A segment ends once it has this many bytes, or fewer if memory is short. */
  public static final long SEGMENT_BYTES = 128 << 20;

  /** From here, a checkpoint ends the segment. Fewer rows are not worth their readers' requests. */
  private static final long CHECKPOINT_SEGMENT_BYTES = 1 << 20;

  /** Rows that pack into almost nothing must not outgrow the counts in a note. */
  private static final long MOST_HEAP_BYTES = 4L << 30;

  /** A smaller segment costs its readers more in requests than in bytes. */
  private static final long LEAST_COMPACTED_BYTES = 256 << 10;

  private static final long MOST_DEALT_BYTES = 64 << 20;

  /** A column of this many rows stays in the processor's cache. */
  private static final int CHUNK_ROWS = 8 * Batch.ROWS;

  /** A task that sends less than this spares itself the loading of the library that compresses. */
  private static final long UNSQUEEZED_BYTES = 2 << 20;

  /**
   * Rows go to the bucket that their {@code keys} hash to.
   *
   * @param groupKeys the columns whose distinct values the note counts, if any
   * @param sortKeys the columns by which to {@link Compactor compact} each bucket, if any
   * @param segmentBytes the size at which a segment ends, if memory allows
   */
  public record Spec(
      List<Type> types, int[] keys, int buckets, int[] groupKeys, int[] sortKeys, long segmentBytes)
      implements Sink.Spec {
    public Spec(List<Type> types, int[] keys, int buckets, int[] groupKeys, int[] sortKeys) {
      this(types, keys, buckets, groupKeys, sortKeys, SEGMENT_BYTES);
    }

    public Spec withSegmentsOf(long bytes) {
      return new Spec(types, keys, buckets, groupKeys, sortKeys, bytes);
    }

    @Override
    public Sink open(Setup setup) throws IOException {
      return new ExchangeWriter(this, setup, "rows");
    }
  }

  private final Spec spec;
  private final Setup setup;
  private final String extension;
  private final Partitioner partitioner;
  private final Hasher hasher = new Hasher();
  private final Blocks codec = new Blocks();
  private final Batch staged;
  private final Dealer dealer;
  private final List<byte[]> blocks = new ArrayList<>();
  private GroupSketch groups = new GroupSketch();
  private long heapBytes;
  private long bytes;
  private long bytesInAll;

  private @Nullable Rehearsal rehearsal;

  ExchangeWriter(Spec spec, Setup setup, String extension) throws IOException {
    this.extension = extension;
    this.spec = spec;
    this.setup = setup;
    this.partitioner = new Partitioner(spec.types(), spec.keys(), spec.buckets());
    this.staged = new Batch(spec.types());
    this.dealer =
        new Dealer(
            spec.types(),
            partitioner,
            spec.buckets(),
            Math.min(MOST_DEALT_BYTES, setup.memory() / 4));
    StateReader saved = setup.saved();
    if (saved != null) {
      for (int count = saved.readInt(); count > 0; count--) {
        hold(saved.readArray());
      }
      heapBytes = saved.readLong();
      saved.readFully(groups.registers());
    }
  }

  @Override
  public void add(Batch batch) throws IOException {
    staged.appendRange(batch, 0, batch.size());
    if (staged.size() >= CHUNK_ROWS
        || staged.usedBytes() > Math.min(MOST_DEALT_BYTES / 4, setup.memory() / 16)) {
      endChunk();
    }
    if (dealer.isFull()) {
      encodeStaged();
      if (bytes > Math.min(spec.segmentBytes(), setup.memory() / 2)
          || heapBytes > MOST_HEAP_BYTES) {
        writeSegment();
      }
    }
  }

  @Override
  public void rehearse(Batch sample) throws IOException {
    if (spec.sortKeys().length > 0) {
      rehearsal = rehearsal == null ? new Rehearsal(spec) : rehearsal;
      rehearsal.run(sample);
    }
  }

  private void endChunk() {
    heapBytes += staged.usedBytes();
    long[] hashes = partitioner.hash(staged);
    if (spec.groupKeys().length > 0) {
      boolean same = Arrays.equals(spec.groupKeys(), spec.keys());
      groups.add(same ? hashes : hasher.hash(staged.select(spec.groupKeys())), staged.size());
    }
    bytesInAll += staged.usedBytes();
    dealer.add(staged, hashes);
    staged.clear();
  }

  private void encodeStaged() throws IOException {
    endChunk();
    boolean compactsLater = spec.sortKeys().length > 0;
    dealer.deal(
        (bucket, rows) -> {
          byte[] block = codec.encode(rows, bucket);
          hold(compactsLater ? block : squeezed(block));
        });
  }

  private byte[] squeezed(byte[] block) {
    return bytesInAll > Math.min(UNSQUEEZED_BYTES, setup.memory() / 16)
            && Blocks.paysToSqueeze(setup.context())
        ? Blocks.squeeze(block)
        : block;
  }

  private void hold(byte[] block) {
    blocks.add(block);
    bytes += block.length;
  }

  @Override
  public boolean finish() throws IOException {
    encodeStaged();
    if (!blocks.isEmpty()) {
      writeSegment();
    }
    return true;
  }

  private void writeSegment() throws IOException {
    List<List<byte[]>> byBucket = new ArrayList<>();
    for (int bucket = 0; bucket < spec.buckets(); bucket++) {
      byBucket.add(new ArrayList<>());
    }
    int[] bucketRows = new int[spec.buckets()];
    long rows = 0;
    for (byte[] block : blocks) {
      byBucket.get(Blocks.bucket(block)).add(block);
      bucketRows[Blocks.bucket(block)] += Blocks.rows(block);
      rows += Blocks.rows(block);
    }
    Compactor compactor =
        spec.sortKeys().length > 0 && bytes >= Math.min(LEAST_COMPACTED_BYTES, setup.memory() / 16)
            ? new Compactor(spec, setup.memory() / 4)
            : null;
    ObjectWriter out =
        extension.endsWith(PartKeeper.SUFFIX)
            ? setup.context().createSegment(extension)
            : setup.context().createPassingSegment(extension);
    int[] bucketBytes = new int[spec.buckets()];
    long offset = 0;
    for (int bucket = 0; bucket < bucketBytes.length; bucket++) {
      List<byte[]> own = byBucket.get(bucket);
      if (compactor != null) {
        own = compactor.compact(own, bucket).stream().map(this::squeezed).toList();
      }
      long end = Blocks.write(out, offset, own);
      bucketBytes[bucket] = (int) (end - offset);
      offset = end;
    }
    StoredObject segment = out.finish(rows);
    setup.context().annotate(segment, Contents.encode(heapBytes, groups, bucketBytes, bucketRows));
    if (!extension.endsWith(PartKeeper.SUFFIX)) {
      setup.context().allowBundling(segment);
    }
    blocks.clear();
    groups = new GroupSketch();
    heapBytes = 0;
    bytes = 0;
  }

  @Override
  public void save(StateWriter out) throws IOException {
    encodeStaged();
    if (bytes >= Math.min(CHECKPOINT_SEGMENT_BYTES, setup.memory() / 8)) {
      writeSegment();
    }
    out.writeInt(blocks.size());
    for (byte[] block : blocks) {
      out.writeArray(block);
    }
    out.writeLong(heapBytes);
    out.write(groups.registers());
  }
}
