package dev.mayfly.alternatives.nested;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.state.Blocks;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/**
 * Times the steps of a job on a {@code ROW(os VARCHAR, width BIGINT, skus ARRAY(BIGINT))}, held in
 * the engine's bytes and in child vectors. The children are the two fields, each array's length,
 * and all elements.
 */
public final class LayoutComparison {
  private static final int ROWS = Batch.ROWS;
  private static final int REPEATS = 300;
  private static final Type TYPE = Type.parse("ROW(os VARCHAR, width BIGINT, skus ARRAY(BIGINT))");

  private final Batch fields = new Batch(List.of(Type.VARCHAR, Type.BIGINT, Type.BIGINT));
  private final Batch elements = new Batch(List.of(Type.BIGINT));
  private final Batch encoded = new Batch(List.of(TYPE));
  private final Batch fieldsCopy = fields.emptyCopy();
  private final Batch elementsCopy = elements.emptyCopy();
  private final Batch encodedCopy = encoded.emptyCopy();
  private final int[] starts = new int[ROWS + 1];
  private final int[] chosen = new SplittableRandom(2).ints(ROWS, 0, ROWS).toArray();
  private final int[] chosenElements = new int[8 * ROWS];
  private final NestedBuilder built = new NestedBuilder();
  private final Members members = new Members();
  private final Members inner = new Members();
  private final Blocks blocks = new Blocks();
  private final Hasher hasher = new Hasher();
  private final Hasher elementHasher = new Hasher();

  private LayoutComparison() {
    SplittableRandom random = new SplittableRandom(1);
    for (int row = 0; row < ROWS; row++) {
      int length = random.nextInt(9);
      fields.append(Row.of("system " + random.nextInt(1000), random.nextLong(4000), length));
      random.longs(length, 0, 1_000_000).forEach(sku -> elements.append(Row.of(sku)));
      starts[row + 1] = elements.size();
    }
    encode();
  }

  public static void main(String[] arguments) {
    LayoutComparison both = new LayoutComparison();
    System.out.printf("%-24s %8s %8s  (ns a row)%n", "", "children", "bytes");
    report("build from columns", () -> 0, both::encode);
    report("gather", both::gatherChildren, both::gatherBytes);
    report("hash", both::hashChildren, () -> both.hasher.hash(both.encoded)[0]);
    report("write and read a block", both::shipChildren, both::shipBytes);
    report("sum the elements", () -> sum(both.elements.column(0)), both::sumBytes);
    System.out.printf(
        "%-24s %8.1f %8.1f%n",
        "bytes a row in a block",
        (double) both.shipChildren() / ROWS,
        (double) both.shipBytes() / ROWS);
  }

  private static void report(String step, LongSupplier children, LongSupplier bytes) {
    System.out.printf("%-24s %8.1f %8.1f%n", step, time(children), time(bytes));
  }

  /** The median of fifteen rounds. */
  private static double time(LongSupplier step) {
    double[] rounds = new double[15];
    long expected = step.getAsLong();
    for (int round = 0; round < rounds.length; round++) {
      long start = System.nanoTime();
      for (int repeat = 0; repeat < REPEATS; repeat++) {
        if (step.getAsLong() != expected) {
          throw new IllegalStateException("a step gave two answers");
        }
      }
      rounds[round] = (double) (System.nanoTime() - start) / REPEATS / ROWS;
    }
    Arrays.sort(rounds);
    return rounds[rounds.length / 2];
  }

  private long encode() {
    encoded.clear();
    for (int row = 0; row < ROWS; row++) {
      built.clear();
      built.add(fields.column(0), row);
      built.add(fields.column(1), row);
      built.begin();
      for (int element = starts[row]; element < starts[row + 1]; element++) {
        built.add(elements.column(0), element);
      }
      built.end();
      built.appendTo(encoded.column(0));
    }
    encoded.setSize(ROWS);
    return encoded.usedBytes();
  }

  private long gatherChildren() {
    int count = 0;
    for (int row : chosen) {
      for (int element = starts[row]; element < starts[row + 1]; element++) {
        chosenElements[count++] = element;
      }
    }
    return gather(fields, chosen, ROWS, fieldsCopy)
        + gather(elements, chosenElements, count, elementsCopy);
  }

  private long gatherBytes() {
    return gather(encoded, chosen, ROWS, encodedCopy);
  }

  private static long gather(Batch from, int[] rows, int count, Batch to) {
    to.clear();
    to.appendRows(from, rows, 0, count);
    return to.usedBytes();
  }

  private long hashChildren() {
    long[] hashes = hasher.hash(fields);
    long[] ofElements = elementHasher.hash(elements);
    for (int row = 0; row < ROWS; row++) {
      for (int element = starts[row]; element < starts[row + 1]; element++) {
        hashes[row] = Hasher.mix(hashes[row] + ofElements[element]);
      }
    }
    return hashes[0];
  }

  private long shipChildren() {
    return ship(fields, fieldsCopy) + ship(elements, elementsCopy);
  }

  private long shipBytes() {
    return ship(encoded, encodedCopy);
  }

  private long ship(Batch from, Batch to) {
    byte[] block = blocks.encode(from, 0);
    blocks.decode(block, to);
    return block.length;
  }

  private long sumBytes() {
    elementsCopy.clear();
    for (int row = 0; row < ROWS; row++) {
      members.open(encoded.column(0), row);
      members.openMember(2, inner);
      for (int element = 0; element < inner.size(); element++) {
        inner.appendTo(element, elementsCopy.column(0));
      }
    }
    return sum(elementsCopy.column(0));
  }

  private static long sum(Vector numbers) {
    return Arrays.stream(numbers.longs(), 0, numbers.size()).sum();
  }
}
