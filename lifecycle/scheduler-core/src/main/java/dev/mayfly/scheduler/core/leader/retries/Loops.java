package dev.mayfly.scheduler.core.leader.retries;

import dev.mayfly.scheduler.api.Loop;
import dev.mayfly.scheduler.core.state.outputs.Lineage;
import dev.mayfly.scheduler.core.state.outputs.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The ways by which a job's inputs were made from the path that it replaces. They are sound if each
 * begins at the newest version, and passes only through paths that one key has written.
 */
public final class Loops {
  private static final int MOST_LISTED = 100;
  private static final int MOST_PATHS_NAMED = 5;

  /** A listing holds up the leader, so it follows only so many links. */
  private static final long MOST_STEPS = 1_000_000;

  private final Lineage lineage;
  private final String path;
  private final Trace trace;

  /** The same search, with no short cuts. */
  private final Supplier<Trace> ancestry;

  Loops(Lineage lineage, String path, Collection<Result> inputs) {
    this(lineage, path, inputs, Set.of());
  }

  /** Leaves out the ways through some other paths, which the job has declared to be lookups. */
  Loops(Lineage lineage, String path, Collection<Result> inputs, Set<String> lookups) {
    this.lineage = lineage;
    this.path = path;
    List<Result> versions = lineage.at(path);
    // Nothing from before a path's first version can be made from it.
    long floor = startsAtTheFirst(versions) ? versions.getFirst().number() : 0;
    // What an earlier trace cleared needs no history, which the log may have dropped since.
    List<Result> clear =
        versions.reversed().stream()
            .filter(Result::closesNoLoop)
            .limit(1)
            .flatMap(version -> lineage.sourcesOf(version).stream())
            .toList();
    List<Result> declared = new ArrayList<>();
    lookups.forEach(lookup -> declared.addAll(lineage.at(lookup)));
    inputs.stream().filter(input -> lookups.contains(input.path())).forEach(declared::add);
    List<Result> untraced = Stream.concat(clear.stream(), declared.stream()).toList();
    Predicate<Result> isVersion = result -> result.path().equals(path);
    trace = Trace.back(lineage, inputs, floor, isVersion, untraced);
    ancestry = () -> Trace.back(lineage, inputs, 0, isVersion, declared);
  }

  /** For each path, the latest job that closed a loop through other paths. */
  public static Loop.Listing list(Lineage lineage) {
    List<Loop> found = new ArrayList<>();
    Set<String> listed = new HashSet<>();
    long steps = 0;
    for (Result result : lineage.newestFirst()) {
      if (steps > MOST_STEPS || found.size() == MOST_LISTED) {
        return new Loop.Listing(found, false);
      }
      List<Result> inputs = lineage.sourcesOf(result);
      steps += inputs.size();
      if (listed.contains(result.path())
          || result.closesNoLoop()
          || inputs.stream().allMatch(input -> input.path().equals(result.path()))) {
        continue;
      }
      Loops loops = new Loops(lineage, result.path(), inputs);
      steps += loops.trace.steps() + lineage.at(result.path()).size();
      if (!loops.trace.onTheWay().isEmpty()) {
        listed.add(result.path());
        found.add(
            new Loop(
                result.path(),
                result.job(),
                loops.pathsOnTheWay().stream().limit(MOST_PATHS_NAMED).toList(),
                loops.problem(versionBefore(lineage, result)).orElse(null)));
      }
    }
    return new Loop.Listing(found, true);
  }

  private static long versionBefore(Lineage lineage, Result result) {
    return lineage.at(result.path()).stream()
        .filter(other -> other.version() < result.version() && !other.isLost())
        .mapToLong(Result::version)
        .max()
        .orElse(0);
  }

  /** Whether no input at another path was made from this one. */
  boolean areNone() {
    return trace.onTheWay().isEmpty() && trace.unknown().isEmpty();
  }

  /** Why a job with these inputs may not replace this version, if it may not. */
  Optional<String> problem(long newest) {
    return trace.met().stream()
        .filter(base -> base.version() != newest || base.isLost())
        .findFirst()
        .map(
            base ->
                "its input was made from %s, which has been replaced by version %s"
                    .formatted(Trace.name(base), newest))
        .or(
            () ->
                pathsOnTheWay().stream()
                    .filter(other -> !hasOneWriter(other))
                    .findFirst()
                    .map(
                        shared ->
                            "its input was made from '%s' by way of '%s', which more than one key may have written"
                                .formatted(path, shared)))
        .or(
            () ->
                trace
                    .unknown()
                    .map(
                        result ->
                            "the history of %s is not known, so its input may have been made from an old version of '%s'"
                                .formatted(Trace.name(result), path)));
  }

  /**
   * Why a job that adds to this path may have taken another step's rows, if it may. A path that
   * several keys write holds only the last one's.
   */
  Optional<String> sharedInput() {
    return trace.met().isEmpty()
        ? Optional.empty()
        : ancestry.get().passed().stream()
            .filter(input -> !input.isFirstOfItsPath())
            .map(Result::path)
            .distinct()
            .filter(other -> !hasOneWriter(other))
            .findFirst()
            .map(
                other ->
                    "it adds to that path from '%s', which more than one key may have written, so a late run would take another's rows"
                        .formatted(other));
  }

  private List<String> pathsOnTheWay() {
    return trace.onTheWay().stream().map(Result::path).distinct().toList();
  }

  private boolean hasOneWriter(String other) {
    List<Result> versions = lineage.at(other);
    return startsAtTheFirst(versions)
        && versions.stream().allMatch(version -> version.key().equals(versions.getFirst().key()));
  }

  private static boolean startsAtTheFirst(List<Result> versions) {
    return !versions.isEmpty()
        && versions.getFirst().isFirstOfItsPath()
        && !versions.getFirst().isForeign();
  }
}
