package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.operators.exchange.SegmentIndex.Range;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Place;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Where a segment keeps its index entries and its partitions. Its key's extension says which. */
enum SegmentLayout {
  /** All entries, then all partitions. A consumer reads its entry, and then its partition. */
  PACKED("rows") {
    @Override
    void write(ObjectWriter out, List<byte[]> blocks, long[] partitionBytes) throws IOException {
      long indexBytes = (long) partitionBytes.length * SegmentIndex.ENTRY_BYTES;
      long start = indexBytes;
      for (int partition = 0; partition < partitionBytes.length; partition++) {
        Range range = new Range(start, start + partitionBytes[partition]);
        Place entry = new Place(out.key(), (long) partition * SegmentIndex.ENTRY_BYTES);
        out.write(SegmentIndex.encode(range, entry));
        start = range.end();
      }
      Blocks.write(out, indexBytes, blocks);
    }

    @Override
    Range head(StoredObject segment, int partition, int partitions) {
      long entry = (long) partition * SegmentIndex.ENTRY_BYTES;
      return new Range(entry, entry + SegmentIndex.ENTRY_BYTES);
    }
  },

  /** Slots of one size, each with an entry, its partition and padding. One read takes a slot. */
  SLOTTED("slots") {
    @Override
    void write(ObjectWriter out, List<byte[]> blocks, long[] partitionBytes) throws IOException {
      long slot = slotBytes(partitionBytes);
      int next = 0;
      for (int partition = 0; partition < partitionBytes.length; partition++) {
        long start = partition * slot + SegmentIndex.ENTRY_BYTES;
        Range range = new Range(start, start + partitionBytes[partition]);
        out.write(SegmentIndex.encode(range, new Place(out.key(), partition * slot)));
        int first = next;
        while (next < blocks.size() && Blocks.partition(blocks.get(next)) == partition) {
          next++;
        }
        Blocks.write(out, start, blocks.subList(first, next));
        out.write(new byte[(int) ((partition + 1) * slot - range.end())]);
      }
    }

    @Override
    Range head(StoredObject segment, int partition, int partitions) {
      long slot = segment.size() / partitions;
      return new Range(partition * slot, (partition + 1) * slot);
    }
  };

  /** Beside a larger partition, the read of its entry costs little. */
  private static final long MAX_SLOT_BYTES = 1 << 20;

  /** Padding may add one part in this many. */
  private static final int PADDING_PARTS = 4;

  final String extension;

  SegmentLayout(String extension) {
    this.extension = extension;
  }

  /** Slots suit partitions that are small and even, as hashed groups are. */
  static SegmentLayout choose(long[] partitionBytes) {
    long slot = slotBytes(partitionBytes);
    long bytes = Arrays.stream(partitionBytes).sum();
    return partitionBytes.length > 1
            && slot <= MAX_SLOT_BYTES
            && slot * partitionBytes.length <= bytes + bytes / PADDING_PARTS
        ? SLOTTED
        : PACKED;
  }

  static SegmentLayout of(StoredObject segment) {
    return segment.key().endsWith("." + SLOTTED.extension) ? SLOTTED : PACKED;
  }

  private static long slotBytes(long[] partitionBytes) {
    return SegmentIndex.ENTRY_BYTES + Arrays.stream(partitionBytes).max().orElseThrow();
  }

  /** Writes blocks that are sorted by partition. */
  abstract void write(ObjectWriter out, List<byte[]> blocks, long[] partitionBytes)
      throws IOException;

  /** What a consumer reads first. It begins with the partition's entry. */
  abstract Range head(StoredObject segment, int partition, int partitions);
}
