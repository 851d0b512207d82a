package dev.mayfly.sql.calcite;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Walks the names of a masked expression, outside its subqueries. */
final class Names {
  private Names() {}

  /**
   * Replaces the outermost parts for which there is a replacement, and copies only what changes.
   */
  static SqlNode replace(SqlNode node, Function<SqlNode, @Nullable SqlNode> replacement) {
    SqlNode replaced = replacement.apply(node);
    if (replaced != null) {
      return replaced;
    }
    if (!(node instanceof SqlCall call) || call.isA(SqlKind.QUERY)) {
      return node;
    }
    List<SqlNode> operands =
        call.getOperandList().stream().map(each -> replace(each, replacement)).toList();
    return operands.equals(call.getOperandList())
        ? call
        : call.getOperator()
            .createCall(call.getFunctionQuantifier(), call.getParserPosition(), operands);
  }

  /** Replaces the names that have no table, and for which there is a replacement. */
  static SqlNode replaceSimple(
      SqlNode node, Function<SqlIdentifier, @Nullable SqlNode> replacement) {
    return replace(
        node,
        part ->
            part instanceof SqlIdentifier name && name.isSimple() ? replacement.apply(name) : null);
  }

  static boolean contains(SqlNode node, Predicate<SqlNode> test) {
    return test.test(node)
        || (node instanceof SqlCall call
            && !call.isA(SqlKind.QUERY)
            && call.getOperandList().stream().anyMatch(each -> contains(each, test)));
  }

  static boolean isAggregate(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator() instanceof OpaqueAggregate;
  }

  static boolean isWindow(SqlNode node) {
    return node instanceof SqlCall call
        && call.getOperator() instanceof Opaque opaque
        && opaque.meaning() instanceof Meaning.Window;
  }
}
