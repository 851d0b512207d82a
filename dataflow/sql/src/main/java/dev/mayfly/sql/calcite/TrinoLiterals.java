package dev.mayfly.sql.calcite;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/** Corrects or refuses the constants whose spelling means more to Trino than Calcite keeps. */
final class TrinoLiterals {
  private final List<String> lines;

  TrinoLiterals(String query) {
    this.lines = query.lines().toList();
  }

  /** Changes a parsed query in place. */
  void settle(@Nullable SqlNode node) {
    if (node instanceof SqlNodeList list) {
      settleEach(list, list::set);
    } else if (node instanceof SqlCall call) {
      settleEach(call.getOperandList(), call::setOperand);
    }
  }

  private void settleEach(List<SqlNode> parts, BiConsumer<Integer, SqlNode> replace) {
    for (int at = 0; at < parts.size(); at++) {
      if (parts.get(at) instanceof SqlNumericLiteral number && isWholeDecimal(number)) {
        replace.accept(at, asDecimal(number));
      } else {
        settle(parts.get(at));
      }
    }
  }

  /** Such as {@code 10.} and {@code DECIMAL '10'}, which Calcite takes for integers. */
  private boolean isWholeDecimal(SqlNumericLiteral number) {
    return number.isExact()
        && number.getValueAs(BigDecimal.class).scale() == 0
        && spelling(number).matches("(?is).*([.']|DECIMAL)[\\s)]*");
  }

  private static SqlNode asDecimal(SqlNumericLiteral number) {
    SqlParserPos place = number.getParserPosition();
    int digits = number.getValueAs(BigDecimal.class).precision();
    return SqlStdOperatorTable.CAST.createCall(
        place,
        number,
        new SqlDataTypeSpec(
            new SqlBasicTypeNameSpec(SqlTypeName.DECIMAL, digits, 0, place), place));
  }

  /** What is written for a node on its last line. */
  private String spelling(SqlNode node) {
    SqlParserPos place = node.getParserPosition();
    if (place.getEndLineNum() < 1) {
      return "";
    }
    String line = lines.get(place.getEndLineNum() - 1);
    int start = place.getLineNum() == place.getEndLineNum() ? place.getColumnNum() - 1 : 0;
    return line.substring(start, place.getEndColumnNum());
  }
}
