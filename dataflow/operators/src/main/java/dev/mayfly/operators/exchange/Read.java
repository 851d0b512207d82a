package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.StoredObject;
import java.util.ArrayList;
import java.util.List;

/** Some whole blocks of a segment, which one request can fetch. */
public record Read(StoredObject object, long offset, long length) {
  /** What holds these buckets of the segments, leaving out those that have none of them. */
  public static List<Read> of(List<Contents> segments, Buckets buckets) {
    return of(segments, buckets, BucketSet.ALL);
  }

  /** The same for only those of the buckets that are in a set. */
  public static List<Read> of(List<Contents> segments, Buckets buckets, BucketSet only) {
    List<Read> reads = new ArrayList<>();
    for (Contents segment : segments) {
      for (Buckets own : only.within(buckets.covering(segment.bucketCount()))) {
        long start = segment.offsetOf(own.from());
        long end = segment.offsetOf(own.to());
        if (start < end) {
          reads.add(new Read(segment.object(), start, end - start));
        }
      }
    }
    return reads;
  }
}
