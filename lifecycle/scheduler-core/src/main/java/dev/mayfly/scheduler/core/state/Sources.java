package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.RowsTaken;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;

/** The results in the {@link Lineage} that a plan reads, and what it takes from each. Immutable. */
final class Sources {
  static final Sources NONE = new Sources(new long[0], List.of());

  /** Ascending. */
  final long[] numbers;

  private final byte[] taken;

  Sources(long[] numbers, List<RowsTaken> taken) {
    this.numbers = numbers;
    this.taken = new byte[numbers.length];
    for (int index = 0; index < numbers.length; index++) {
      this.taken[index] = (byte) at(taken, index).getNumber();
    }
  }

  static Sources of(SortedMap<Long, RowsTaken> byNumber) {
    return new Sources(
        byNumber.keySet().stream().mapToLong(Long::longValue).toArray(),
        List.copyOf(byNumber.values()));
  }

  /** An entry of a list that may say nothing of it. */
  static RowsTaken at(List<RowsTaken> taken, int index) {
    return index < taken.size() ? taken.get(index) : RowsTaken.UNKNOWN_ROWS;
  }

  /** In the order of {@link #numbers}. */
  List<RowsTaken> taken() {
    return IntStream.range(0, taken.length)
        .mapToObj(index -> RowsTaken.forNumber(taken[index]))
        .toList();
  }

  RowsTaken takenFrom(long number) {
    return RowsTaken.forNumber(taken[Arrays.binarySearch(numbers, number)]);
  }

  /** The numbers of those that give at least so much. */
  long[] giving(RowsTaken least) {
    return IntStream.range(0, numbers.length)
        .filter(index -> taken[index] >= least.getNumber())
        .mapToLong(index -> numbers[index])
        .toArray();
  }
}
