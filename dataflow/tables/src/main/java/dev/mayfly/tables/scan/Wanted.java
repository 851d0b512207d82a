package dev.mayfly.tables.scan;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.StoredField;
import java.io.Serializable;
import java.util.List;

/**
 * The rows of a table that meet a condition.
 *
 * @param fields those that the condition's columns stand for
 */
public record Wanted(List<StoredField> fields, Expr condition) implements Serializable {
  public static final Wanted EVERYTHING = new Wanted(List.of(), Exprs.TRUE);
}
