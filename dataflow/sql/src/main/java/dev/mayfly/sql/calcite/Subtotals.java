package dev.mayfly.sql.calcite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/** Lists the sets of keys of a GROUP BY. Calcite would drop those that repeat, with their rows. */
final class Subtotals {
  private static final int MAX_SETS = 256;

  private final UnaryOperator<SqlNode> mask;

  private Subtotals(UnaryOperator<SqlNode> mask) {
    this.mask = mask;
  }

  /** Returns the masked keys of the only set, or else one GROUPING SETS with nothing nested. */
  static SqlNodeList spellOut(SqlNodeList items, UnaryOperator<SqlNode> mask) {
    SqlParserPos place = items.getParserPosition();
    List<List<SqlNode>> sets = new Subtotals(mask).product(items);
    if (sets.size() == 1) {
      return new SqlNodeList(sets.getFirst(), place);
    }
    return SqlNodeList.of(
        SqlStdOperatorTable.GROUPING_SETS.createCall(
            place, sets.stream().map(set -> asOperand(set, place)).toList()));
  }

  private static SqlNode asOperand(List<SqlNode> set, SqlParserPos place) {
    return set.isEmpty() ? new SqlNodeList(place) : SqlStdOperatorTable.ROW.createCall(place, set);
  }

  /** The keys of a list that {@link #spellOut} made. */
  static List<SqlNode> keys(List<SqlNode> items) {
    List<SqlNode> keys = new ArrayList<>();
    for (SqlNode item : items) {
      if (item.isA(Set.of(SqlKind.GROUPING_SETS, SqlKind.ROW))) {
        keys.addAll(keys(((SqlCall) item).getOperandList()));
      } else if (!(item instanceof SqlNodeList)) {
        keys.add(item);
      }
    }
    return keys;
  }

  /**
   * Has a masked expression read each constant that is written out as a key and that some set
   * lacks. Such a key is null in those totals, wherever it stands.
   */
  static SqlNode readingConstantKeys(@Nullable SqlNodeList items, SqlNode expression) {
    if (items == null || items.isEmpty() || items.getFirst().getKind() != SqlKind.GROUPING_SETS) {
      return expression;
    }
    List<List<SqlNode>> sets =
        ((SqlCall) items.getFirst())
            .getOperandList().stream().map(set -> keys(List.of(set))).toList();
    List<SqlNode> totalled =
        keys(items).stream()
            .filter(ExpressionMask::isConstant)
            .filter(key -> !sets.stream().allMatch(set -> has(set, key)))
            .toList();
    return totalled.isEmpty()
        ? expression
        : Names.replace(
            expression,
            part -> {
              SqlNode whole = ExpressionMask.asWhole(part);
              return has(totalled, whole) ? whole : null;
            });
  }

  static boolean has(List<SqlNode> keys, SqlNode key) {
    return keys.stream().anyMatch(each -> each.equalsDeep(key, Litmus.IGNORE));
  }

  private List<List<SqlNode>> product(List<SqlNode> items) {
    List<List<SqlNode>> sets = List.of(List.of());
    for (SqlNode item : items) {
      sets = times(sets, sets(item), item);
    }
    return sets;
  }

  private List<List<SqlNode>> sets(SqlNode item) {
    List<SqlNode> operands = item instanceof SqlCall call ? call.getOperandList() : List.of();
    List<List<SqlNode>> sets = new ArrayList<>();
    switch (item.getKind()) {
      case ROW -> sets.addAll(product(operands));
      case GROUPING_SETS -> operands.forEach(operand -> sets.addAll(sets(operand)));
      case ROLLUP, CUBE -> {
        sets.add(List.of());
        for (SqlNode operand : operands) {
          List<List<SqlNode>> grown =
              item.getKind() == SqlKind.CUBE ? sets : List.of(sets.getLast());
          sets.addAll(times(grown, sets(operand), item));
        }
      }
      default ->
          sets.add(
              item instanceof SqlNodeList none && none.isEmpty()
                  ? List.of()
                  : List.of(mask.apply(item)));
    }
    return sets;
  }

  private static List<List<SqlNode>> times(
      List<List<SqlNode>> left, List<List<SqlNode>> right, SqlNode at) {
    Refusals.refuseIf(
        (long) left.size() * right.size() > MAX_SETS,
        at,
        "A GROUP BY of more than " + MAX_SETS + " sets of keys");
    return left.stream()
        .flatMap(
            first ->
                right.stream()
                    .map(second -> Stream.concat(first.stream(), second.stream()).toList()))
        .toList();
  }
}
