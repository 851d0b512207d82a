package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.pool.Click;
import dev.mayfly.benchmarks.pool.ClickTable;
import dev.mayfly.benchmarks.pool.Dimension;
import dev.mayfly.client.Parallel;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A query's right answer, from the pool's rows and none of the engine's code. */
final class Totals implements Testbed.Check {
  private static final int CLICKS = 0;
  private static final int BYTES = 1;

  /** A cost outgrows 64 bits at 40 TB, so it is kept as two parts. */
  private static final int COST_LOW = 2;

  private static final int COST_HIGH = 3;
  private static final int LOW_BITS = 24;
  private static final int USERS = 4;
  private static final int WIDTH = 5;

  private final Shape shape;
  private final ClickTable clicks;
  private final long[] sums;

  /** For a distinct count, a bit for each user in each group. */
  private final BitSet users = new BitSet();

  Totals(Shape shape, ClickTable clicks) {
    this.shape = shape;
    this.clicks = clicks;
    sums = new long[WIDTH * shape.groups()];
    clicks.forEach(shape.looksAtUsers(), this::add);
  }

  private void add(Click click, long times) {
    int group = shape.group(click);
    if (group == Shape.NONE) {
      return;
    }
    long cost = times * click.bytes() * Dimension.rate(shape.account(click));
    sums[WIDTH * group + CLICKS] += times;
    sums[WIDTH * group + BYTES] += times * click.bytes();
    sums[WIDTH * group + COST_LOW] += cost & ((1 << LOW_BITS) - 1);
    sums[WIDTH * group + COST_HIGH] += cost >> LOW_BITS;
    if (shape == Shape.DISTINCT && !users.get(group * Click.USERS + click.user())) {
      users.set(group * Click.USERS + click.user());
      sums[WIDTH * group + USERS] += clicks.usersRepeat() ? 1 : times;
    }
  }

  int rows() {
    return (int) IntStream.range(0, shape.groups()).filter(this::has).count();
  }

  /** Compares CSV files that have headers with the answer, and throws unless they are exact. */
  @Override
  public int check(List<Path> files) throws IOException {
    BitSet seen = new BitSet();
    for (int[] groups :
        Parallel.map(files, Runtime.getRuntime().availableProcessors(), this::check)) {
      for (int group : groups) {
        if (seen.get(group)) {
          throw wrong(shape.keys(group, clicks.billing()) + " is there twice");
        }
        seen.set(group);
      }
    }
    if (seen.cardinality() != rows()) {
      throw wrong(seen.cardinality() + " rows, not " + rows());
    }
    return seen.cardinality();
  }

  private int[] check(Path file) throws IOException {
    try (BufferedReader in = Files.newBufferedReader(file)) {
      return in.lines().skip(1).mapToInt(this::check).toArray();
    }
  }

  private int check(String line) {
    int group = shape.group(line.split(",", -1), clicks.billing());
    String right = group >= 0 && group < shape.groups() && has(group) ? row(group) : "left out";
    if (!line.equals(right)) {
      throw wrong(line + " should be " + right);
    }
    return group;
  }

  private boolean has(int group) {
    return sums[WIDTH * group + CLICKS] > 0;
  }

  private String row(int group) {
    int at = WIDTH * group;
    String row =
        shape.keys(group, clicks.billing()) + "," + sums[at + CLICKS] + "," + sums[at + BYTES];
    if (!shape.dimensions(clicks).isEmpty()) {
      BigInteger high = BigInteger.valueOf(sums[at + COST_HIGH]).shiftLeft(LOW_BITS);
      row +=
          ","
              + new BigDecimal(high.add(BigInteger.valueOf(sums[at + COST_LOW])), 4)
                  .toPlainString();
    }
    if (shape == Shape.DISTINCT) {
      row += "," + sums[at + USERS];
    }
    return row;
  }

  private static IllegalStateException wrong(String fault) {
    return new IllegalStateException("WRONG ANSWER: " + fault);
  }
}
