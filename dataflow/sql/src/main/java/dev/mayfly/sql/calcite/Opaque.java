package dev.mayfly.sql.calcite;

import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWriter;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;

/** An operator of which Calcite knows only its name. Those with one name must mean the same. */
public final class Opaque extends SqlSpecialOperator {
  private final Meaning meaning;
  private final SqlParserPos place;

  Opaque(String name, Meaning meaning, SqlParserPos place) {
    super(name, SqlKind.OTHER);
    this.meaning = meaning;
    this.place = place;
  }

  public Meaning meaning() {
    return meaning;
  }

  public SqlParserPos place() {
    return place;
  }

  static RelDataType anyType(RelDataTypeFactory types) {
    return types.createTypeWithNullability(types.createSqlType(SqlTypeName.ANY), true);
  }

  SqlCall of(List<SqlNode> operands) {
    return createCall(place, operands);
  }

  @Override
  public RelDataType inferReturnType(SqlOperatorBinding binding) {
    RelDataTypeFactory types = binding.getTypeFactory();
    return meaning instanceof Meaning.Condition || meaning instanceof Meaning.Members
        ? types.createTypeWithNullability(types.createSqlType(SqlTypeName.BOOLEAN), true)
        : anyType(types);
  }

  @Override
  public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
    call.getOperandList().forEach(operand -> validator.deriveType(scope, operand));
    return inferReturnType(new SqlCallBinding(validator, scope, call));
  }

  @Override
  public void unparse(SqlWriter writer, SqlCall call, int leftPrecedence, int rightPrecedence) {
    SqlUtil.unparseFunctionSyntax(this, writer, call, false);
  }
}
