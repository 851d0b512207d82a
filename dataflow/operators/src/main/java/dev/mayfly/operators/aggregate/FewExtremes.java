package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The greatest or the least few elements of arrays of rows. The first field of each says how many.
 */
final class FewExtremes implements SelfMerging {
  /** What the heap takes for an element, and for a group, besides their bytes. */
  private static final int ELEMENT_OVERHEAD = 32;

  private static final int GROUP_OVERHEAD = 72;

  private final Type type;

  /** The element that is dropped first comes first. */
  private final Comparator<byte[]> order;

  private final List<@Nullable PriorityQueue<byte[]>> kept = new ArrayList<>();
  private final Members elements = new Members();
  private final Members fields = new Members();
  private final NestedBuilder built = new NestedBuilder();
  private final Vector element;
  private long[] sizes = {};
  private long allSizes;
  private long limit;

  FewExtremes(Type type, int sign) {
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
    while (kept.size() < capacity) {
      kept.add(null);
    }
  }

  @Override
  public void reset(int group) {
    kept.set(group, null);
    count(group, -sizes[group]);
  }

  private void count(int group, long bytes) {
    sizes[group] += bytes;
    allSizes += bytes;
  }

  @Override
  public void add(int[] groups, int rows, Vector values) {
    for (int row = 0; row < rows; row++) {
      // A null has no elements.
      for (int member = elements.open(values, row) - 1; member >= 0; member--) {
        element.clear();
        elements.appendTo(member, element);
        limit = limit > 0 ? limit : statedLimit();
        offer(groups[row], Arrays.copyOf(element.bytes(), element.offsets()[1]));
      }
    }
  }

  private long statedLimit() {
    Vector count = new Vector(Type.INTEGER);
    fields.open(element, 0);
    fields.appendTo(0, count);
    return count.getLong(0);
  }

  private void offer(int group, byte[] bytes) {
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
    // In an array, an element takes two bytes more than its own.
    if (sizes[group] - (ELEMENT_OVERHEAD - 2L) * heap.size() > NestedBuilder.MAX_BYTES) {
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
      element.clear();
      element.appendUtf8(bytes, 0, bytes.length);
      built.add(element, 0);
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
