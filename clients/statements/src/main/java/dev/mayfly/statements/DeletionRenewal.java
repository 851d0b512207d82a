package dev.mayfly.statements;

import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.tables.commit.Retention;

/** Starts again the deletions that an accepted loss has cancelled. */
public final class DeletionRenewal {
  private DeletionRenewal() {}

  /** An expiry of no snapshot. */
  public static String statementFor(EntryName table) {
    return "ALTER TABLE %s.%s EXECUTE expire_snapshots(retention_threshold => '%sd')"
        .formatted(
            Tokens.quoteName(table.schema()),
            Tokens.quoteName(table.name()),
            Retention.ALL.age().toDays());
  }
}
