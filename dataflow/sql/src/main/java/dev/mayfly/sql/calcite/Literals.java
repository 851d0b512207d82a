package dev.mayfly.sql.calcite;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.sql.script.TypeNames;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;

/** Reads constants and type names from Calcite's syntax tree. */
final class Literals {
  private Literals() {}

  /** A literal's value. A keyword, such as TRIM's LEADING, is its own text. */
  static Expr value(SqlLiteral literal) {
    return switch (literal) {
      case SqlNumericLiteral number -> {
        BigDecimal value = number.getValueAs(BigDecimal.class);
        yield number.isExact() ? Coercion.number(value) : Exprs.literal(value.doubleValue());
      }
      case SqlCharStringLiteral text -> Exprs.literal(text.getValueAs(String.class));
      case SqlUnknownLiteral tagged -> tagged(tagged.tag, tagged.getValue());
      case SqlIntervalLiteral _ ->
          throw Refusals.unsupported(
              literal, "An INTERVAL that is not added to or subtracted from a date or a timestamp");
      default ->
          switch (literal.getTypeName()) {
            case NULL -> Coercion.NULL;
            case BOOLEAN -> new Expr.Literal(literal.getValue(), Type.BOOLEAN);
            case SYMBOL -> Exprs.literal(String.valueOf(literal.getValue()));
            default ->
                throw Refusals.unsupported(literal, "A " + literal.getTypeName() + " constant");
          };
    };
  }

  private static Expr tagged(String tag, String text) {
    return Coercion.constant(Exprs.literal(text), TypeNames.resolve(tag, List.of()));
  }

  static Type type(SqlDataTypeSpec type) {
    List<Integer> sizes =
        type.getTypeNameSpec() instanceof SqlBasicTypeNameSpec basic
            ? Stream.of(basic.getPrecision(), basic.getScale()).filter(size -> size >= 0).toList()
            : List.of();
    return TypeNames.resolve(type.getTypeName().toString(), sizes);
  }

  /** The name of a single unit of time. */
  static String unit(SqlIntervalQualifier unit) {
    if (unit.timeFrameName != null) {
      return unit.timeFrameName;
    }
    Refusals.refuseIf(!unit.isSingleDatetimeField(), unit, "An INTERVAL of several units");
    return unit.getStartUnit().name();
  }
}
