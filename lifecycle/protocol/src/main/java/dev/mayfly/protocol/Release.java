package dev.mayfly.protocol;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A release of Mayfly, and the levels that it supports. A level names one set of formats: those of
 * the log, the snapshot, plans, checkpoints and the workers' protocol. A cluster is at one level,
 * which only a record in its log raises, and takes in only programs that support that level.
 * Members, clients, gateways and workers all state their release as {@link #toString} writes it.
 *
 * @param oldestLevel the lowest level of a cluster in which it can take part, and of the jobs and
 *     workers that its schedulers serve
 * @param level its own, in which it plans jobs and runs tasks
 */
public record Release(String version, int oldestLevel, int level) {
  /** This build. Its version is as in the root pom. */
  public static final Release CURRENT = new Release("0.7.0", 6, 7);

  /** The first level of all. Every release reads the logs and snapshots of those since. */
  public static final int FIRST_LEVEL = 5;

  /** The HTTP header in which a request or an answer states its release. */
  public static final String HEADER = "Mayfly-Release";

  /** Apart, so that a starting worker compiles no pattern. */
  private static final class Syntax {
    static final Pattern TEXT =
        Pattern.compile("([\\w.-]{1,32}) levels (\\d{1,6})-(\\d{1,6})( .*)?");
  }

  /** Empty if the text states no release. A later one may add words at the end. */
  public static Optional<Release> parse(String text) {
    Matcher parts = Syntax.TEXT.matcher(text);
    return parts.matches()
        ? Optional.of(
            new Release(
                parts.group(1), Integer.parseInt(parts.group(2)), Integer.parseInt(parts.group(3))))
        : Optional.empty();
  }

  /** The alias of each worker function that gives the workers of a level. */
  public static String aliasOf(int level) {
    return "level-" + level;
  }

  public boolean supports(int clusterLevel) {
    return oldestLevel <= clusterLevel && clusterLevel <= level;
  }

  /** Why a program of this release, such as "this client", cannot take part at a level. */
  public Optional<String> problemAt(int clusterLevel, String program) {
    if (supports(clusterLevel)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s is from Mayfly %s, which does not support level %d; %s"
            .formatted(
                program,
                version,
                clusterLevel,
                clusterLevel > level
                    ? "upgrade it"
                    : "upgrade the cluster, and raise its level to " + oldestLevel));
  }

  /** That of an empty log, and the lowest that this release can replay. */
  public int firstLevel() {
    return Math.min(FIRST_LEVEL, oldestLevel);
  }

  /** For a scheduler, which would come to a wrong state if it went on. */
  public void requireReadable(int logLevel) {
    if (logLevel < firstLevel() || logLevel > level) {
      throw new IllegalStateException(problemAt(logLevel, "this scheduler").orElseThrow());
    }
  }

  @Override
  public String toString() {
    return version + " levels " + oldestLevel + "-" + level;
  }
}
