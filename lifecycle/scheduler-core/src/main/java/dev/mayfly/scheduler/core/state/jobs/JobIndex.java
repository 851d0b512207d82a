package dev.mayfly.scheduler.core.state.jobs;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Jobs by a name, oldest first, so that no record has to walk thousands of them. */
public final class JobIndex {
  private final NavigableMap<String, Set<Job>> byName = new TreeMap<>();

  @ForRules
  public void add(String name, Job job) {
    byName.computeIfAbsent(name, _ -> new LinkedHashSet<>(2)).add(job);
  }

  @ForRules
  public void remove(String name, Job job) {
    byName.computeIfPresent(name, (_, jobs) -> jobs.remove(job) && jobs.isEmpty() ? null : jobs);
  }

  public Collection<Job> at(String name) {
    return Collections.unmodifiableCollection(byName.getOrDefault(name, Set.of()));
  }

  public boolean anyStartsWith(String prefix) {
    String next = byName.ceilingKey(prefix);
    return next != null && next.startsWith(prefix);
  }

  /** Whether any name is this path, or a path above or below it. */
  public boolean anyNestsWith(String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      if (byName.containsKey(path.substring(0, end))) {
        return true;
      }
    }
    return anyStartsWith(path + "/");
  }
}
