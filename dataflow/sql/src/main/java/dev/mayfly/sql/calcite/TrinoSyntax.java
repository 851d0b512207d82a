package dev.mayfly.sql.calcite;

import dev.mayfly.sql.script.Respellings;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWriter;
import org.jspecify.annotations.Nullable;

/** Keeps the differences in Trino's syntax that would be lost before names are bound. */
final class TrinoSyntax {
  private TrinoSyntax() {}

  /** Changes a parsed query in place. */
  static void settle(@Nullable SqlNode node) {
    if (node instanceof SqlNodeList list) {
      list.forEach(TrinoSyntax::settle);
    } else if (node instanceof SqlCall call) {
      call.getOperandList().forEach(TrinoSyntax::settle);
      if (call instanceof SqlBasicCall trim
          && trim.getKind() == SqlKind.TRIM
          && trim.operand(1).getParserPosition().equals(trim.getParserPosition())) {
        // No characters were named, and Calcite has filled in a space.
        trim.setOperator(operator("trim white space"));
      } else if (call instanceof SqlBasicCall kept
          && kept.getOperator().getName().equals(Respellings.AS_WRITTEN)) {
        kept.setOperator(operator(Respellings.AS_WRITTEN));
      } else if (call instanceof SqlBasicCall cast
          && cast.getKind() == SqlKind.CAST
          && !SqlUtil.isNullLiteral(cast.operand(0), false)
          && cast.operand(1) instanceof SqlDataTypeSpec type
          && type.getTypeName().toString().equals("VARCHAR")
          && type.getTypeNameSpec() instanceof SqlBasicTypeNameSpec sized
          && sized.getPrecision() >= 0) {
        cast.setOperator(operator("cast to length"));
        cast.setOperand(
            1,
            SqlLiteral.createExactNumeric(
                Integer.toString(sized.getPrecision()), type.getParserPosition()));
      } else if (call.getKind() == SqlKind.VALUES) {
        for (int row = 0; row < call.operandCount(); row++) {
          call.setOperand(row, spread(call.operand(row)));
        }
      }
    }
  }

  /** An operator with a name that no query can spell. */
  private static SqlOperator operator(String name) {
    return new SqlSpecialOperator(name, SqlKind.OTHER) {
      @Override
      public void unparse(SqlWriter writer, SqlCall call, int left, int right) {
        SqlUtil.unparseFunctionSyntax(this, writer, call, false);
      }
    };
  }

  /** Trino spreads a lone value into columns if it is a row, which only its type can tell. */
  private static SqlNode spread(SqlNode node) {
    if (node instanceof SqlCall row
        && row.operandCount() == 1
        && row.operand(0) instanceof SqlCall value) {
      if (value.getOperator().getName().equalsIgnoreCase("row")) {
        return row.getOperator().createCall(row.getParserPosition(), value.getOperandList());
      }
      row.setOperand(0, operator("lone value").createCall(value.getParserPosition(), value));
    }
    return node;
  }
}
