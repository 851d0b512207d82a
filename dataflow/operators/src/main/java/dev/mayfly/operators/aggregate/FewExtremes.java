package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.expression.Comparing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The greatest or the least few values, each of which it holds as an array of one. */
final class FewExtremes implements SelfMerging {
  /** What the heap takes for an element, and for a group, besides their bytes. */
  private static final int ELEMENT_OVERHEAD = 32;

  private static final int GROUP_OVERHEAD = 72;

  private final Type type;

  /** The element that is dropped first comes first. */
  private final Comparator<byte[]> order;

  private final List<@Nullable PriorityQueue<byte[]>> kept = new ArrayList<>();
  private final Members elements = new Members();
  private final Members only = new Members();

  private final NestedBuilder built = new NestedBuilder();
  private final Vector element;
  private final Vector array;
  private final int limit;

  /** Inverts scores, if the least values are kept. */
  private final long flip;

  /** For each group, a value with a lower score than this can not enter. */
  private long[] bars = {};

  private long[] sizes = {};
  private long allSizes;

  /** A {@code sign} of 1 keeps the greatest, and -1 the least. */
  static FewExtremes of(Aggregation aggregation, int sign) {
    Aggregation.Few few = (Aggregation.Few) Objects.requireNonNull(aggregation.detail());
    return new FewExtremes(aggregation.type(), sign, few.count());
  }

  private FewExtremes(Type type, int sign, int limit) {
    this.limit = limit;
    this.flip = sign >> 1;
    this.array = new Vector(type);
    this.type = type;
    this.order = (left, right) -> sign * Arrays.compareUnsigned(left, right);
    this.element = new Vector(type.field(0));
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(type);
  }

  @Override
  public void grow(int capacity) {
    sizes = Arrays.copyOf(sizes, capacity);
    bars = Arrays.copyOf(bars, capacity);
    while (kept.size() < capacity) {
      bars[kept.size()] = Long.MIN_VALUE;
      kept.add(null);
    }
  }

  @Override
  public void reset(int group) {
    kept.set(group, null);
    bars[group] = Long.MIN_VALUE;
    count(group, -sizes[group]);
  }

  private void count(int group, long bytes) {
    sizes[group] += bytes;
    allSizes += bytes;
  }

  @Override
  public void add(int[] groups, int rows, Vector values) {
    for (int row = 0; row < rows; row++) {
      if (!values.isNull(row) && (Comparing.score(values, row) ^ flip) >= bars[groups[row]]) {
        offer(groups[row], values, row);
      }
    }
  }

  @Override
  public void merge(int[] groups, int rows, Batch states, int column) {
    for (int row = 0; row < rows; row++) {
      // A null has no elements.
      for (int member = elements.open(states.column(column), row) - 1; member >= 0; member--) {
        element.clear();
        elements.appendTo(member, element);
        offer(groups[row], element, 0);
      }
    }
  }

  private Members open(byte[] bytes) {
    array.clear();
    array.appendBytes(bytes);
    only.open(array, 0);
    return only;
  }

  private long scoreOf(byte[] bytes) {
    element.clear();
    open(bytes).appendTo(0, element);
    return Comparing.score(element, 0) ^ flip;
  }

  private void offer(int group, Vector values, int row) {
    built.clear();
    built.add(values, row);
    array.clear();
    built.appendTo(array);
    byte[] bytes = array.getBytes(0);
    PriorityQueue<byte[]> heap = kept.get(group);
    if (heap == null) {
      heap = new PriorityQueue<>(1, order);
      kept.set(group, heap);
    } else if (heap.size() == limit) {
      if (order.compare(bytes, heap.element()) <= 0) {
        return;
      }
      count(group, -(long) heap.remove().length - ELEMENT_OVERHEAD);
    }
    heap.add(bytes);
    count(group, (long) bytes.length + ELEMENT_OVERHEAD);
    if (heap.size() == limit) {
      bars[group] = scoreOf(heap.element());
    }
    if (sizes[group] - (long) ELEMENT_OVERHEAD * heap.size() > NestedBuilder.MAX_BYTES) {
      throw new BadInputException("A group's histogram or extremes take more than 16 MiB");
    }
  }

  @Override
  public void writeResult(int group, Vector result) {
    PriorityQueue<byte[]> heap = kept.get(group);
    if (heap == null) {
      result.appendNull();
      return;
    }
    built.clear();
    for (byte[] bytes : heap.stream().sorted(order.reversed()).toList()) {
      built.add(open(bytes), 0);
    }

    built.appendTo(result);
  }

  @Override
  public long usedBytes(int groups) {
    return (long) GROUP_OVERHEAD * groups + allSizes;
  }

  @Override
  public long grownBytes(int group) {
    return sizes[group];
  }
}
