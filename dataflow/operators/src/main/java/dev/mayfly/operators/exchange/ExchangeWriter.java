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
  /**
   * A segment ends once it has this many bytes, unless the planner or the memory says otherwise.
   */
  public static final long SEGMENT_BYTES = 128 << 20;

  /** No segment is planned to be larger, since a task's last one is sent while its core idles. */
  public static final long LARGEST_SEGMENT_BYTES = 512 << 20;

  /** A hand-off has time to send this part of all that a life can. */
  private static final int PARTS_OF_A_LIFE = 64;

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
  private final long mostBytes;
  private final List<byte[]> blocks = new ArrayList<>();
  private GroupSketch groups = new GroupSketch();
  private long heapBytes;
  private long bytes;
  private long bytesInAll;

  private @Nullable OutgoingSegment outgoing;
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
    // A table of totals takes its memory from the same share.
    long room =
        spec.groupKeys().length > 0
            ? 0
            : Math.min(roomIn(setup.heap()), setup.context().bytesInALife() / PARTS_OF_A_LIFE);
    this.mostBytes = Math.min(spec.segmentBytes(), Math.max(room, setup.memory() / 2));
    StateReader saved = setup.saved();
    if (saved != null) {
      for (int count = saved.readInt(); count > 0; count--) {
        hold(saved.readArray());
      }
      heapBytes = saved.readLong();
      saved.readFully(groups.registers());
    }
  }

  /** What a segment may take of a part's heap. Blocks never grow, so they use the room for that. */
  public static long roomIn(long heap) {
    return heap + heap / 3;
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
      if (bytes > mostBytes || heapBytes > MOST_HEAP_BYTES) {
        endSegment();
      }
      passOn();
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
      endSegment();
    }
    finishOutgoing();
    return true;
  }

  /** Makes the held blocks the outgoing segment. */
  private void endSegment() throws IOException {
    finishOutgoing();
    ObjectWriter out =
        extension.endsWith(PartKeeper.SUFFIX)
            ? setup.context().createSegment(extension)
            : setup.context().createPassingSegment(extension);
    boolean compacts =
        spec.sortKeys().length > 0 && bytes >= Math.min(LEAST_COMPACTED_BYTES, setup.memory() / 16);
    // A task's few totals are better sent in small parts, while the rest are being compacted.
    if (!compacts || bytes > SEGMENT_BYTES) {
      out.expect(bytes);
    }
    Compactor compactor = compacts ? new Compactor(spec, setup.memory() / 4) : null;
    OutgoingSegment.Packing packing =
        (own, bucket) ->
            compactor == null
                ? own
                : compactor.compact(own, bucket).stream().map(this::squeezed).toList();
    outgoing = new OutgoingSegment(out, packing, blocks, spec.buckets(), heapBytes, groups);
    blocks.clear();
    groups = new GroupSketch();
    heapBytes = 0;
    bytes = 0;
  }

  /** Writes enough of the outgoing segment to keep the link busy, and to make room for the next. */
  private void passOn() throws IOException {
    if (outgoing != null) {
      long ahead = Math.min(SEGMENT_BYTES, setup.memory() / 2);
      outgoing.shrinkTo(mostBytes - ahead - bytes);
      if (outgoing.heldBytes() == 0) {
        finishOutgoing();
      }
    }
  }

  private void finishOutgoing() throws IOException {
    if (outgoing != null) {
      StoredObject segment = outgoing.finish();
      setup.context().annotate(segment, outgoing.note());
      if (!extension.endsWith(PartKeeper.SUFFIX)) {
        setup.context().allowBundling(segment);
      }
      outgoing = null;
    }
  }

  @Override
  public void save(StateWriter out) throws IOException {
    encodeStaged();
    if (bytes >= Math.min(CHECKPOINT_SEGMENT_BYTES, setup.memory() / 8)) {
      endSegment();
    }
    finishOutgoing();
    out.writeInt(blocks.size());
    for (byte[] block : blocks) {
      out.writeArray(block);
    }
    out.writeLong(heapBytes);
    out.write(groups.registers());
  }
}
