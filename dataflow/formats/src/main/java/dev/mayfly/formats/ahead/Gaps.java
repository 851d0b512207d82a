package dev.mayfly.formats.ahead;

import dev.mayfly.formats.ahead.ReadAhead.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the gaps between a file's ranges that are read through, to save a request each.
 *
 * <p>A worker has its link to itself, but shares the store's request rate with the cluster's other
 * workers. It takes as long as the scarcer of the two makes it. So the narrowest gaps are read
 * until bytes and requests take the same time.
 */
final class Gaps {
  static final int NONE = -1;

  /** This gap takes under 2 ms of the link, which no request is cheaper than. */
  private static final long FREE_GAP = 128 << 10;

  /** A longer gap is as good as free if the range after it is this many times as long. */
  private static final int RANGE_PER_GAP = 8;

  private record Gap(int before, int after, long bytes, boolean free) {}

  /** What the link carries in the time that a worker must leave between its requests. */
  final long bytesPerRequest;

  Gaps(long bytesPerRequest) {
    this.bytesPerRequest = bytesPerRequest;
  }

  /**
   * Returns, for each range, the earlier one whose request should read on to it, or {@link #NONE}.
   *
   * @param blockBytes the size of the blocks to which requests are widened
   * @param ranges in the order in which they are needed
   */
  int[] choose(int blockBytes, List<Range> ranges) {
    int[] follows = new int[ranges.size()];
    Arrays.fill(follows, NONE);
    long bytes = ranges.stream().mapToLong(Range::length).sum();
    // Whatever led to these ranges, such as a footer, took a request too.
    long requests = 1 + ranges.stream().filter(range -> range.length() > 0).count();
    for (Gap gap : cheapestFirst(blockBytes, ranges)) {
      if (gap.free() || bytes + gap.bytes() < requests * bytesPerRequest) {
        follows[gap.after()] = gap.before();
        bytes += gap.bytes();
        requests--;
      }
    }
    return follows;
  }

  /** A request only goes forwards, and passes over no range that another would have to fetch. */
  private static List<Gap> cheapestFirst(int blockBytes, List<Range> ranges) {
    List<Integer> inFile =
        IntStream.range(0, ranges.size())
            .filter(index -> ranges.get(index).length() > 0)
            .boxed()
            .sorted(Comparator.comparingLong(index -> ranges.get(index).start()))
            .toList();
    List<Gap> gaps = new ArrayList<>();
    for (int place = 1; place < inFile.size(); place++) {
      int before = inFile.get(place - 1);
      int after = inFile.get(place);
      long end = ranges.get(before).end();
      Range next = ranges.get(after);
      if (before < after && end <= next.start()) {
        // The blocks at its ends are fetched anyway.
        long blocks = Math.max(0, next.start() / blockBytes - Math.ceilDiv(end, blockBytes));
        long bytes = blocks * blockBytes;
        boolean free = bytes <= Math.max(FREE_GAP, next.length() / RANGE_PER_GAP);
        gaps.add(new Gap(before, after, bytes, free));
      }
    }
    gaps.sort(Comparator.comparingLong(gap -> gap.free() ? 0 : gap.bytes()));
    return gaps;
  }
}
