package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.StoredObject;
import java.util.ArrayList;
import java.util.List;

/** Some whole blocks of a segment, which one request can fetch. */
public record Read(StoredObject object, long offset, long length) {
  /** What holds these buckets of the segments, leaving out those that have none of them. */
  public static List<Read> of(List<Contents> segments, Buckets buckets) {
    List<Read> reads = new ArrayList<>();
    for (Contents segment : segments) {
      Buckets own = buckets.covering(segment.bucketCount());
      long start = segment.offsetOf(own.from());
      long end = segment.offsetOf(own.to());
      if (start < end) {
        reads.add(new Read(segment.object(), start, end - start));
      }
    }
    return reads;
  }
}
