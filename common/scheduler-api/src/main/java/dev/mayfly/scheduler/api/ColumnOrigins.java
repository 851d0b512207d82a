package dev.mayfly.scheduler.api;

import java.util.List;

/**
 * Where the columns of a job's result come from. The fields are those of {@code ColumnRecord} in
 * {@code columns.proto}, as which it is logged.
 */
public record ColumnOrigins(List<Integer> names, List<Long> constants, List<Source> sources) {
  /** Some outputs that a plan reads alike. */
  public record Source(
      List<Integer> paths,
      List<Long> picks,
      List<Integer> from,
      List<Integer> to,
      List<Integer> passage) {
    public Source {
      paths = List.copyOf(paths);
      picks = List.copyOf(picks);
      from = List.copyOf(from);
      to = List.copyOf(to);
      passage = List.copyOf(passage);
    }
  }

  public ColumnOrigins {
    names = List.copyOf(names);
    constants = List.copyOf(constants);
    sources = List.copyOf(sources);
  }

  /** The most bytes that it takes in the log. */
  public long loggedBytes() {
    long ofSources =
        sources.stream()
            .mapToLong(
                its -> 24 + 4L * its.paths.size() + 8L * (its.picks.size() + its.from.size()))
            .sum();
    return 8 + 4L * names.size() + 8L * constants.size() + ofSources;
  }
}
