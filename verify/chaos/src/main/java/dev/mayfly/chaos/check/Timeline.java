package dev.mayfly.chaos.check;

import dev.mayfly.chaos.history.Event.Span;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** Real-time order, for things that only move forwards. */
final class Timeline {
  private Timeline() {}

  /**
   * Pairs each answer with the furthest of those that had come before its request was sent.
   * Requests that overlap may be answered in either order.
   */
  static <T> void compare(
      List<T> answers, Function<T, Span> span, Comparator<T> progress, BiConsumer<T, T> check) {
    List<T> ended =
        answers.stream().sorted(Comparator.comparingLong(a -> span.apply(a).answered())).toList();
    T furthest = null;
    int next = 0;
    for (T later :
        answers.stream().sorted(Comparator.comparingLong(a -> span.apply(a).sent())).toList()) {
      while (span.apply(ended.get(next)).answered() < span.apply(later).sent()) {
        T earlier = ended.get(next++);
        furthest =
            furthest == null ? earlier : BinaryOperator.maxBy(progress).apply(furthest, earlier);
      }
      if (furthest != null) {
        check.accept(furthest, later);
      }
    }
  }
}
