package dev.mayfly.api.plan;

import java.io.Serializable;

/**
 * One column of an ordering. Values compare as in {@link Expr.Compare}.
 *
 * @param breaksTies whether nobody asked for it, so that any order of its values would do
 */
public record SortKey(int column, boolean descending, boolean nullsFirst, boolean breaksTies)
    implements Serializable {
  public SortKey(int column, boolean descending, boolean nullsFirst) {
    this(column, descending, nullsFirst, false);
  }

  /** The same, of another column. */
  public SortKey of(int other) {
    return new SortKey(other, descending, nullsFirst, breaksTies);
  }
}
