package dev.mayfly.cli.operate;

import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.FunctionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Says which functions a cluster lacks for the published times and prices. Jobs run without them.
 */
final class WorkerSizes {
  /** Lambda starts so many sandboxes of one function in 10 s. */
  private static final int STARTS_AT_ONCE = 1000;

  private static final int SMALL_MB = 1024;

  private WorkerSizes() {}

  static String of(ClusterStatus cluster) {
    return of(cluster.slots(), cluster.functions());
  }

  static String of(int slots, List<FunctionStatus> functions) {
    Map<Integer, Set<String>> bySize = new TreeMap<>();
    for (FunctionStatus function : functions) {
      // During an upgrade each function is listed with two aliases.
      bySize
          .computeIfAbsent(function.memoryMb(), _ -> new TreeSet<>())
          .add(function.name().replaceFirst(":level-\\d+$", ""));
    }
    int needed = Math.ceilDiv(slots, STARTS_AT_ONCE);
    List<String> remarks = new ArrayList<>();
    bySize.forEach(
        (megabytes, names) ->
            remarks.add(
                "%d of %d MB%s"
                    .formatted(
                        names.size(),
                        megabytes,
                        names.size() < needed
                            ? ", where Lambda needs %d to fill %d slots at once"
                                .formatted(needed, slots)
                            : "")));
    if (bySize.keySet().stream().allMatch(megabytes -> megabytes > SMALL_MB)) {
      remarks.add("none of 1 GB, so long scans cost about twice what they could");
    }
    return String.join("; ", remarks);
  }
}
