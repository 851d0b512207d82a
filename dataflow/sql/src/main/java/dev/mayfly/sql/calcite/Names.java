package dev.mayfly.sql.calcite;

import dev.mayfly.sql.script.Respellings;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Walks the names of a masked expression, outside its subqueries. */
final class Names {
  private static final SqlOperator DECLARED_KEY =
      new Opaque("declared key", new Meaning.Call(Respellings.AS_WRITTEN), SqlParserPos.ZERO);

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

  static boolean contains(SqlNode node, Predicate<SqlNode> test) {
    return test.test(node)
        || (node instanceof SqlCall call
            && !call.isA(SqlKind.QUERY)
            && call.getOperandList().stream().anyMatch(each -> contains(each, test)));
  }

  /** Marks a key that was written in the WINDOW clause, until its names are resolved. */
  static SqlNode asDeclaredKey(SqlNode key) {
    return DECLARED_KEY.createCall(key.getParserPosition(), key);
  }

  static boolean isDeclaredKey(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator().equals(DECLARED_KEY);
  }

  static boolean isMerged(SqlNode node) {
    return node instanceof SqlCall call
        && call.getOperator() instanceof Opaque opaque
        && opaque.meaning() instanceof Meaning.Merged;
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
