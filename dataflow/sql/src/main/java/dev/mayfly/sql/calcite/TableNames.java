package dev.mayfly.sql.calcite;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.validate.SqlValidatorUtil;

/**
 * Marks the name of a table that hides another, so that no two in reach have the same. Calcite
 * finds each column by its table's name, and sees more tables from a semi join than SQL does.
 */
final class TableNames {
  /** No query has this in a name. */
  static final String MARK = "\0";

  /** The tables that a part of a query can read: each one's name, and its name with any marks. */
  record Scope(Map<String, String> tables) {
    Scope() {
      this(new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
    }

    void addAll(Scope other) {
      tables.putAll(other.tables);
    }
  }

  /** The scopes around what is being masked, innermost first. */
  private final Deque<Scope> scopes = new ArrayDeque<>();

  static String withoutMarks(String text) {
    return text.replace(MARK, "");
  }

  <T> T within(Scope scope, Supplier<T> masking) {
    scopes.push(scope);
    T masked = masking.get();
    scopes.pop();
    return masked;
  }

  /** Adds an item of FROM to a scope, and returns it under its marked name. */
  SqlNode declare(SqlNode item, Scope scope) {
    if (!item.isA(Set.of(SqlKind.AS, SqlKind.IDENTIFIER))) {
      return item;
    }
    SqlIdentifier alias = item instanceof SqlCall as ? as.operand(1) : (SqlIdentifier) item;
    String name = alias.names.getLast();
    long hidden = scopes.stream().filter(outer -> outer.tables.containsKey(name)).count();
    String marked = name + MARK.repeat((int) hidden);
    scope.tables.put(name, marked);
    if (item instanceof SqlCall as) {
      as.setOperand(1, alias.setName(0, marked));
      return as;
    }
    return hidden == 0 ? item : SqlValidatorUtil.addAlias(item, marked);
  }

  /** Whether a table of this name is in reach. */
  boolean has(String table) {
    return scopes.stream().anyMatch(scope -> scope.tables.containsKey(table));
  }

  /** Gives the table of a column or a star its marked name. */
  SqlIdentifier column(SqlIdentifier name) {
    String table = name.names.getFirst();
    return scopes.stream()
        .filter(scope -> name.names.size() > 1 && scope.tables.containsKey(table))
        .findFirst()
        .map(scope -> name.setName(0, scope.tables.get(table)))
        .orElse(name);
  }
}
