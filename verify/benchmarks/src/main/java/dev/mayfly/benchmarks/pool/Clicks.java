package dev.mayfly.benchmarks.pool;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * An endless week of clicks whose accounts follow Zipf 1.1, in numbered blocks. It passes again and
 * again over a pool of {@link #BLOCKS} blocks, each time with other accounts and users.
 *
 * @param accounts a multiple of 1,000
 */
record Clicks(int accounts) {
  static final int BLOCKS = 800;
  static final int BLOCK_ROWS = 4_096;

  private static final double EXPONENT = 1.1;

  /** Rounding the continuous law from here gives account 1 its share of the discrete one. */
  private static final double LOWEST = 0.557;

  static int inPool(long block) {
    return (int) (block % BLOCKS);
  }

  static int shiftOf(long block) {
    return new SplittableRandom(block / BLOCKS).nextInt(Click.SHIFTS);
  }

  /** One block of the pool, not shifted. */
  List<Click> pooled(int block) {
    SplittableRandom random = new SplittableRandom(block).split();
    double first = StrictMath.pow(LOWEST, 1 - EXPONENT);
    double last = StrictMath.pow(accounts - 1, 1 - EXPONENT);
    Click[] rows = new Click[BLOCK_ROWS];
    Arrays.setAll(
        rows,
        _ ->
            new Click(
                Click.FIRST_DAY * Click.DAY_MS + random.nextLong(Click.DAYS * Click.DAY_MS),
                (int)
                    Math.round(StrictMath.pow(random.nextDouble(last, first), 1 / (1 - EXPONENT))),
                random.nextInt(Click.SHIFTS, Click.USERS),
                random.nextInt(1_000),
                random.nextInt(100_000),
                random.nextInt(200, Click.MOST_BYTES),
                random.nextInt(1, Click.LONGEST_MS)));
    return Arrays.asList(rows);
  }
}
