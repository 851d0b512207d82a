package dev.mayfly.chaos.check;

import com.google.errorprone.annotations.FormatMethod;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What was checked, what was wrong, and what the run is known to have gone through. */
public final class Findings {
  private final Map<Promise, Set<String>> violations = new EnumMap<>(Promise.class);
  private final Map<Promise, Long> checks = new EnumMap<>(Promise.class);
  private final SortedMap<String, Long> counts = new TreeMap<>();

  /** Counts a check, and returns whether it held. */
  @FormatMethod
  boolean require(Promise promise, boolean held, String otherwise, @Nullable Object... details) {
    checks.merge(promise, 1L, Long::sum);
    if (!held) {
      violations
          .computeIfAbsent(promise, _ -> new LinkedHashSet<>())
          .add(otherwise.formatted(details));
    }
    return held;
  }

  void count(String what) {
    count(what, 1);
  }

  void count(String what, long times) {
    counts.merge(what, times, Long::sum);
  }

  /** How a promise was broken, earliest cause first. */
  public List<String> violations(Promise promise) {
    return List.copyOf(violations.getOrDefault(promise, Set.of()));
  }

  /** How often a promise was put to the test. */
  public long checks(Promise promise) {
    return checks.getOrDefault(promise, 0L);
  }

  /** How often each thing of note happened. */
  public SortedMap<String, Long> counts() {
    return counts;
  }
}
