package dev.mayfly.sql.calcite;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.Dialect;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWithItem;

/**
 * Every name that a script gives to a column. A name that is made up is none of them, so no query
 * can read it in place of a real one, however far away that is declared.
 */
final class RealNames {
  private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  RealNames(Collection<Plan> tables, SqlNode query) {
    for (Plan table : tables) {
      table.schema().columns().forEach(column -> names.add(column.name()));
    }
    within(query).forEach(node -> declaredBy(node).forEach(name -> names.add(name.toString())));
  }

  /** The parser nests a chain as deep as it is long, and shares the parts of a CASE. */
  static Set<SqlNode> within(SqlNode top) {
    Set<SqlNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    seen.add(top);
    Deque<SqlNode> rest = new ArrayDeque<>(seen);
    while (!rest.isEmpty()) {
      partsOf(rest.pop()).stream().filter(Objects::nonNull).filter(seen::add).forEach(rest::push);
    }
    return seen;
  }

  private static List<SqlNode> declaredBy(SqlNode node) {
    return switch (node) {
      case SqlWithItem item when item.columnList != null -> item.columnList;
      case SqlCall as when as.getKind() == SqlKind.AS && !passesOnItsName(as) ->
          as.getOperandList().subList(1, as.operandCount());
      default -> List.of();
    };
  }

  /** The name in {@code max(id0) AS id0} comes from elsewhere, and may be a made-up one. */
  private static boolean passesOnItsName(SqlCall as) {
    String alias = as.operand(1).toString();
    return as.operandCount() == 2
        && within(as.operand(0)).stream()
            .anyMatch(
                node ->
                    node instanceof SqlIdentifier name
                        && name.names.getLast().equalsIgnoreCase(alias));
  }

  static List<SqlNode> partsOf(SqlNode node) {
    return switch (node) {
      case SqlCall call -> call.getOperandList();
      case SqlNodeList list -> list;
      default -> List.of();
    };
  }

  boolean has(String name) {
    return names.contains(name);
  }

  /** A made-up name, with underscores after it until it is free. */
  static String lengthen(String madeUp, Predicate<String> taken) {
    String name = madeUp;
    while (taken.test(name)) {
      name += "_";
    }
    return name;
  }

  /** The name within the query of a column that has none. */
  String unnamed(int index) {
    return lengthen(SqlUtil.deriveAliasFromOrdinal(index), this::has);
  }

  boolean isUnnamed(String column) {
    return SqlUtil.isGeneratedAlias(column) && !has(column);
  }

  /** The names of the result's columns. One that has none is called by its position. */
  List<String> headings(List<String> columns, Dialect dialect) {
    Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    taken.addAll(columns);
    return IntStream.range(0, columns.size())
        .mapToObj(
            at ->
                isUnnamed(columns.get(at))
                    ? lengthen(
                        dialect == Dialect.TRINO ? "_col" + at : "column" + (at + 1),
                        taken::contains)
                    : columns.get(at))
        .toList();
  }
}
