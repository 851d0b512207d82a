package dev.mayfly.sql.calcite;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.function.WrittenTime;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.TypeNames;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlBinaryStringLiteral;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.util.BitString;

/** Reads constants and type names from Calcite's syntax tree. */
final class Literals {
  private Literals() {}

  /** A literal's value. A keyword, such as TRIM's LEADING, is its own text. */
  static Expr value(SqlLiteral literal, Dialect dialect) {
    return switch (literal) {
      case SqlNumericLiteral number -> {
        BigDecimal value = number.getValueAs(BigDecimal.class);
        yield number.isExact() ? Coercion.number(value) : Exprs.literal(value.doubleValue());
      }
      case SqlCharStringLiteral text -> Exprs.literal(text.getValueAs(String.class));
      case SqlUnknownLiteral tagged -> tagged(tagged.tag, tagged.getValue(), dialect);
      case SqlBinaryStringLiteral bytes ->
          Exprs.literal(HexFormat.of().parseHex(bytes.getValueAs(BitString.class).toHexString()));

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

  private static Expr tagged(String tag, String text, Dialect dialect) {
    Type type = TypeNames.inCast(tag, dialect, false);
    if (dialect == Dialect.TRINO && type.equals(Type.DATE) && text.matches("\\d{1,3}-.*")) {
      // Trino's Python client writes early years so.
      return tagged(tag, "0" + text, dialect);
    }
    return dialect == Dialect.TRINO && type.kind().hasSeconds()
        ? time(text, type.hasDate())
        : Coercion.written(text, type);
  }

  /** In Trino, a time's text says how many digits its type has, and whether that has a zone. */
  private static Expr time(String text, boolean withDate) {
    WrittenTime time = WrittenTime.read(text.strip(), withDate);
    if (time == null) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a " + (withDate ? Type.TIMESTAMP : Type.TIME));
    } else if (!withDate && time.zone() != null) {
      throw new IllegalArgumentException("TIME WITH TIME ZONE is not supported");
    }
    int digits = time.fraction().length();
    Vector local = new Vector((withDate ? Type.TIMESTAMP : Type.TIME).withPrecision(digits));
    local.appendLong(time.micros());
    Expr shown = new Expr.Literal(local.get(0), local.type());
    if (time.zone() == null) {
      return shown;
    }
    Expr instant =
        Coercion.constant(Exprs.literal(text), Type.TIMESTAMP_WITH_TIME_ZONE.withPrecision(digits));
    if (!Coercion.constant(instant, shown.type()).equals(shown)) {
      throw new IllegalArgumentException("The clocks skip '" + text + "'");
    }
    return instant;
  }

  static Type type(SqlDataTypeSpec type, Dialect dialect, Edition edition) {
    List<String> sizes =
        type.getTypeNameSpec() instanceof SqlBasicTypeNameSpec basic
            ? Stream.of(basic.getPrecision(), basic.getScale())
                .filter(size -> size >= 0)
                .map(String::valueOf)
                .toList()
            : List.of();
    return TypeNames.inCast(
        type.getTypeName() + (sizes.isEmpty() ? "" : "(" + String.join(",", sizes) + ")"),
        dialect,
        edition.lowersFieldNames(dialect));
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
