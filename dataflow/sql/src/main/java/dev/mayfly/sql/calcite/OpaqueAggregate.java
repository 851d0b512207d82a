package dev.mayfly.sql.calcite;

import dev.mayfly.sql.aggregate.Direction;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.util.Optionality;

/**
 * An aggregate function, of which Calcite knows only its name. Its operands are its arguments, and
 * then the keys of its order.
 */
public final class OpaqueAggregate extends SqlAggFunction {
  private final String function;
  private final List<Direction> order;

  OpaqueAggregate(String function, List<Direction> order) {
    super(
        order.isEmpty() ? function : function + " " + order,
        null,
        SqlKind.OTHER_FUNCTION,
        binding -> Opaque.anyType(binding.getTypeFactory()),
        null,
        OperandTypes.VARIADIC,
        SqlFunctionCategory.SYSTEM,
        false,
        false,
        Optionality.FORBIDDEN);
    this.function = function;
    this.order = order;
  }

  public String function() {
    return function;
  }

  public List<Direction> order() {
    return order;
  }

  @Override
  public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
    call.getOperandList().forEach(each -> validator.deriveType(scope.getOperandScope(call), each));
    return Opaque.anyType(validator.getTypeFactory());
  }
}
