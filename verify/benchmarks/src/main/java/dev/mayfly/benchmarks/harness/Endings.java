package dev.mayfly.benchmarks.harness;

import dev.mayfly.scheduler.api.Attempt;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Tells how leases ended. */
public final class Endings {
  private Endings() {}

  /** How many of these attempts ended in each way and for each reason. */
  public static Map<String, Long> count(List<Attempt> attempts) {
    return attempts.stream()
        .map(each -> (each.ending() + " " + Objects.toString(each.detail(), "")).strip())
        .collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
  }
}
