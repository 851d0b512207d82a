package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.operators.state.Blocks;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * A segment whose rows are all known. It is written a bucket at a time and lets go of each, so the
 * next segment can grow in its place, and a task reads and writes at once.
 */
final class OutgoingSegment {
  /** Makes the blocks that are stored for a bucket. */
  interface Packing {
    List<byte[]> of(List<byte[]> blocks, int bucket) throws IOException;
  }

  private final ObjectWriter out;
  private final Packing packing;
  private final long heapBytes;
  private final GroupSketch groups;
  private final Deque<List<byte[]>> unwritten;
  private final int[] bucketBytes;
  private final int[] bucketRows;
  private long rows;
  private long heldBytes;
  private long offset;

  OutgoingSegment(
      ObjectWriter out,
      Packing packing,
      List<byte[]> blocks,
      int buckets,
      long heapBytes,
      GroupSketch groups) {
    this.out = out;
    this.packing = packing;
    this.heapBytes = heapBytes;
    this.groups = groups;
    bucketBytes = new int[buckets];
    bucketRows = new int[buckets];
    List<List<byte[]>> byBucket = new ArrayList<>();
    for (int bucket = 0; bucket < buckets; bucket++) {
      byBucket.add(new ArrayList<>());
    }
    for (byte[] block : blocks) {
      byBucket.get(Blocks.bucket(block)).add(block);
      bucketRows[Blocks.bucket(block)] += Blocks.rows(block);
      rows += Blocks.rows(block);
      heldBytes += block.length;
    }
    unwritten = new ArrayDeque<>(byBucket);
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Writes buckets until it holds no more than this. */
  void shrinkTo(long bytes) throws IOException {
    while (heldBytes > Math.max(0, bytes)) {
      int bucket = bucketBytes.length - unwritten.size();
      List<byte[]> own = unwritten.remove();
      if (own.isEmpty()) {
        continue;
      }
      for (byte[] block : own) {
        heldBytes -= block.length;
      }
      long end = Blocks.write(out, offset, packing.of(own, bucket));
      bucketBytes[bucket] = (int) (end - offset);
      offset = end;
    }
  }

  StoredObject finish() throws IOException {
    shrinkTo(0);
    return out.finish(rows);
  }

  /** Once it is finished. */
  byte[] note() {
    return Contents.encode(heapBytes, groups, bucketBytes, bucketRows);
  }
}
