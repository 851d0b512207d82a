package dev.mayfly.api.plan;

import java.io.Serializable;

/** One column of an ordering. Values compare as in {@link Expr.Compare}. */
public record SortKey(int column, boolean descending, boolean nullsFirst) implements Serializable {}
