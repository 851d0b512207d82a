package dev.mayfly.tables.commit;

import java.util.List;

/** A last stage whose first inputs are one for each statement. */
public interface StatementsCommit extends LibraryCommit {
  /** The same, given what else each statement has made. */
  StatementsCommit with(List<Rewritten> byStatement);
}
