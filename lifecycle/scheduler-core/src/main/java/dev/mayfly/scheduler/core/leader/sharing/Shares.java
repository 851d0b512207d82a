package dev.mayfly.scheduler.core.leader.sharing;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Max-min fair shares in whole slots. */
final class Shares {
  /**
   * What an analyst or a job asks for.
   *
   * @param first the part of the demand that has a head start, and is met whatever others ask
   */
  record Claim(int first, int held, int demand) {
    Claim plus(Claim other) {
      return new Claim(first + other.first, held + other.held, demand + other.demand);
    }

    private int at(int level) {
      return Math.clamp(level, first, demand);
    }
  }

  private Shares() {}

  /**
   * Raises all claims to one level. What does not divide evenly stays with those who hold the most,
   * so that no slot moves between equals.
   */
  static int[] of(int slots, List<Claim> claims) {
    int level = 0;
    for (int step = Integer.highestOneBit(slots); step > 0; step /= 2) {
      int higher = level + step;
      if (claims.stream().mapToLong(claim -> claim.at(higher)).sum() <= slots) {
        level = higher;
      }
    }
    int even = level;
    int[] shares = claims.stream().mapToInt(claim -> claim.at(even)).toArray();
    IntStream.range(0, shares.length)
        .filter(i -> claims.get(i).at(even + 1) > shares[i])
        .boxed()
        .sorted(Comparator.comparingInt(i -> -claims.get(i).held()))
        .limit(Math.max(0, slots - Arrays.stream(shares).sum()))
        .forEach(i -> shares[i]++);
    return shares;
  }
}
