package dev.mayfly.sql.calcite;

import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.util.Optionality;

/** An aggregate function of one operand, of which Calcite knows only its name. */
final class OpaqueAggregate extends SqlAggFunction {
  OpaqueAggregate(String name) {
    super(
        name,
        null,
        SqlKind.OTHER_FUNCTION,
        binding -> Opaque.anyType(binding.getTypeFactory()),
        null,
        OperandTypes.ANY,
        SqlFunctionCategory.SYSTEM,
        false,
        false,
        Optionality.FORBIDDEN);
  }

  @Override
  public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
    validator.deriveType(scope.getOperandScope(call), call.operand(0));
    return Opaque.anyType(validator.getTypeFactory());
  }
}
