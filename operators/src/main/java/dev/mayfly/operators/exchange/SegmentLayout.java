package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.operators.exchange.SegmentIndex.Range;
import dev.mayfly.operators.state.Blocks;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Where a segment keeps its index entries and its partitions. Its key's extension says which. */
enum SegmentLayout {
  /** All entries, then all partitions. A consumer reads its entry, and then its partition. */
  PACKED("rows") {
    @Override
    void write(ObjectWriter out, List<byte[]> blocks, long[] partitionBytes) throws IOException {
      out.write(SegmentIndex.encode(partitionBytes));
      for (byte[] block : blocks) {
        out.write(block);
      }
    }

    @Override
    Range head(StoredObject segment, int partition, int partitions) {
      return new Range(
          entry(Math.max(0, partition - 1)), entry(Math.min(partitions, partition + 2)));
    }

    // An entry is in its place if its range joins those of both its neighbours.
    @Override
    Range locate(StoredObject segment, byte[] head, int partition, int partitions)
        throws LostObjectException {
      String key = segment.key();
      int own = entry(Math.min(1, partition));
      Range range = SegmentIndex.decode(head, own, key);
      long start = partition == 0 ? entry(partitions) : SegmentIndex.decode(head, 0, key).end();
      long end =
          partition == partitions - 1
              ? segment.size()
              : SegmentIndex.decode(head, own + SegmentIndex.ENTRY_BYTES, key).start();
      return placed(range, range.equals(new Range(start, end)), segment);
    }

    private static int entry(int partition) {
      return partition * SegmentIndex.ENTRY_BYTES;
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
        long end = start + partitionBytes[partition];
        out.write(SegmentIndex.encode(new Range(start, end)));
        for (; next < blocks.size() && Blocks.partition(blocks.get(next)) == partition; next++) {
          out.write(blocks.get(next));
        }
        out.write(new byte[(int) ((partition + 1) * slot - end)]);
      }
    }

    @Override
    Range head(StoredObject segment, int partition, int partitions) {
      long slot = segment.size() / partitions;
      return new Range(partition * slot, (partition + 1) * slot);
    }

    @Override
    Range locate(StoredObject segment, byte[] head, int partition, int partitions)
        throws LostObjectException {
      Range range = SegmentIndex.decode(head, 0, segment.key());
      Range slot = head(segment, partition, partitions);
      return placed(
          range,
          range.start() == slot.start() + SegmentIndex.ENTRY_BYTES && range.end() <= slot.end(),
          segment);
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

  /** An entry's checksum does not cover its place, so a copy of another would pass it. */
  private static Range placed(Range range, boolean inPlace, StoredObject segment)
      throws LostObjectException {
    if (!inPlace) {
      throw new LostObjectException(segment.key(), "has an index entry in the wrong place");
    }
    return range;
  }

  /** Writes blocks that are sorted by partition. */
  abstract void write(ObjectWriter out, List<byte[]> blocks, long[] partitionBytes)
      throws IOException;

  /** What a consumer reads first. It holds the partition's entry. */
  abstract Range head(StoredObject segment, int partition, int partitions);

  /** Finds a partition's blocks, given the bytes of its {@link #head}. */
  abstract Range locate(StoredObject segment, byte[] head, int partition, int partitions)
      throws LostObjectException;
}
