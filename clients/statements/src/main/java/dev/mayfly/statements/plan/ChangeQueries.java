package dev.mayfly.statements.plan;

import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.SharedValue;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.sql.script.Target;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.tables.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Writes DELETE, UPDATE and MERGE as queries, which keep the places of their parts in the file.
 *
 * <p>That of a DELETE gives the ids of rows. The others give the old row with its id, the number of
 * the case that applies, and then the values of every case.
 */
final class ChangeQueries {
  private ChangeQueries() {}

  static QueryText of(Statement.Delete delete) {
    List<Object> parts =
        new ArrayList<>(
            List.of(
                "SELECT",
                rowId(delete.alias(), 0),
                ",",
                rowId(delete.alias(), 1),
                "FROM",
                table(delete.target(), delete.alias())));
    QueryText where = delete.where();
    if (where == null) {
      return QueryText.of(parts.stream().map(String::valueOf).collect(Collectors.joining(" ")));
    }
    parts.addAll(List.of("WHERE (", where, ")"));
    return where.compose(parts);
  }

  static QueryText of(Statement.Update update) {
    List<Object> parts =
        new ArrayList<>(List.of("SELECT", Tokens.quoteName(update.alias()) + ".*, 0"));
    update.assignments().forEach(each -> parts.addAll(List.of(", (", each.value(), ")")));
    parts.addAll(List.of("FROM", table(update.target(), update.alias())));
    if (update.where() != null) {
      parts.addAll(List.of("WHERE (", update.where(), ")"));
    }
    return update.assignments().getFirst().value().compose(parts);
  }

  static QueryText of(Statement.Merge merge) {
    List<Statement.MergeCase> cases = merge.cases();
    QueryText number = caseNumber(merge);
    List<Object> parts =
        new ArrayList<>(
            List.of("SELECT", Tokens.quoteName(merge.alias()) + ".*,", SharedValue.item(number)));
    for (int at = 0; at < cases.size(); at++) {
      for (QueryText value : cases.get(at).values()) {
        // A value may fail on the rows of other cases.
        parts.addAll(List.of(", CASE WHEN", SharedValue.USE, "=", at, "THEN (", value, ") END"));
      }
    }
    String join = cases.stream().allMatch(Statement.MergeCase::matched) ? "JOIN" : "LEFT JOIN";
    parts.addAll(
        List.of(
            "FROM",
            new QueryText.Fragment(merge.source(), true),
            join,
            table(merge.target(), merge.alias()),
            "ON (",
            merge.on(),
            ") WHERE"));
    // The planner can see into a plain condition, which may name the only partition that is read.
    QueryText only =
        cases.size() == 1 && cases.getFirst().matched() ? cases.getFirst().condition() : null;
    parts.addAll(only == null ? List.of(number, "IS NOT NULL") : List.of("(", only, ")"));
    return merge.source().compose(parts);
  }

  /** The number of the first case that applies to a row, or null. */
  private static QueryText caseNumber(Statement.Merge merge) {
    List<Object> parts = new ArrayList<>(List.of("CASE"));
    for (int at = 0; at < merge.cases().size(); at++) {
      Statement.MergeCase each = merge.cases().get(at);
      String side = rowId(merge.alias(), 1) + (each.matched() ? " IS NOT NULL" : " IS NULL");
      parts.add("WHEN");
      parts.addAll(
          each.condition() == null
              ? List.of(side)
              : List.of("CASE WHEN", side, "THEN (", each.condition(), ") ELSE FALSE END"));
      parts.addAll(List.of("THEN", at));
    }
    parts.add("END");
    return merge.on().compose(parts);
  }

  private static String rowId(String alias, int part) {
    return Tokens.quoteName(alias) + "." + Tokens.quoteName(Table.ROW_ID.name(part));
  }

  /** Without an alias, its columns may be named with its schema too. */
  private static String table(Target target, String alias) {
    return TableReference.withRowIds(target.name())
        + (alias.equals(target.name().table()) ? "" : " AS " + Tokens.quoteName(alias));
  }
}
