package dev.mayfly.sql.calcite;

import java.util.function.Supplier;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWriter;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;

/**
 * A value that an outer query computes, which Calcite takes for a constant. It would otherwise want
 * a subquery to group by it, or compute an aggregate in it from the subquery's rows.
 */
final class OuterValue extends SqlSpecialOperator {
  private final SqlSelect owner;
  private final Supplier<SqlNode> value;

  private OuterValue(String name, SqlSelect owner, Supplier<SqlNode> value) {
    super(name, SqlKind.OTHER);
    this.owner = owner;
    this.value = value;
  }

  /** An item of its select list. Validation replaces the items, so it is looked up late. */
  static SqlNode item(SqlSelect owner, int index, SqlIdentifier name) {
    return new OuterValue(
            "outer item " + name, owner, () -> SqlUtil.stripAs(owner.getSelectList().get(index)))
        .createCall(name.getParserPosition());
  }

  static SqlNode column(SqlSelect reader, SqlNode column) {
    return new OuterValue("outer column " + column, reader, () -> column)
        .createCall(column.getParserPosition());
  }

  /** The query in whose terms the value is written. */
  SqlSelect owner() {
    return owner;
  }

  SqlNode value() {
    return value.get();
  }

  @Override
  public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
    return Opaque.anyType(validator.getTypeFactory());
  }

  @Override
  public void unparse(SqlWriter writer, SqlCall call, int leftPrecedence, int rightPrecedence) {
    writer.literal(getName());
  }
}
