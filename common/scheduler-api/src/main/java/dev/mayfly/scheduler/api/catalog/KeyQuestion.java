package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import java.util.Objects;

/**
 * Asks what has become of a {@link CommitKey}.
 *
 * @param targets the names that its statement changes. A user who is not trusted is told of a
 *     colleague's commit only with the right to change them all
 */
public record KeyQuestion(String key, String statementHash, List<EntryName> targets) {
  /** A client of 0.5.0 names no targets. */
  public KeyQuestion {
    targets = Objects.requireNonNullElse(targets, List.of());
  }
}
