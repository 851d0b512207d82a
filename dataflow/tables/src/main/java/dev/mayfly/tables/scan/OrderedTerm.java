package dev.mayfly.tables.scan;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.value.Times;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.table.BoundsFilter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Optional;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * A column, or a function of one that never falls as the column rises and is null only where it is.
 * Comparing it with a constant picks ranges of the column, whose ends it finds by bisection. So
 * {@code year(time) = 2027} prunes, and no rule of rounding is written a second time.
 *
 * @param field the column's, in the schema to which the library binds filters
 * @param truncation the widest unit to which partitions round the column down, or zero
 * @param hidesNulls whether the column was not always required, as the library takes it to be
 */
record OrderedTerm(
    Expr expr, NestedField field, long truncation, boolean hidesNulls, Bounds bounds) {
  /** The library would overflow in truncating a number that is this near its type's least. */
  private static final long WIDEST_TRUNCATION = 1 << 30;

  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(10_000, 1, 1).toEpochDay();

  /** From here on, a time is the same in the old calendar, in any zone. */
  private static final long FIRST_COMMON_DAY = LocalDate.of(1900, 1, 3).toEpochDay();

  /** In microseconds. It is more than nanoseconds can count. */
  private static final long FAR_FROM_1970 = 300 * 365 * Times.MICROS_PER_DAY;

  /** Which values are wanted, by where they lie from a constant. */
  record Sides(boolean below, boolean equal, boolean above) {}

  /** The column of an expression that is such a term. */
  static Optional<Expr.Column> columnOf(Expr expr) {
    return switch (expr) {
      case Expr.Column column when !column.type().isNested() -> Optional.of(column);
      case Expr.Cast cast when BoundsFilter.keepsOrder(cast.operand().type(), cast.type()) ->
          columnOf(cast.operand());
      case Expr.Call call
          when call.arguments().size() == 1
              && (call.name().equals("year") || call.name().startsWith("date_trunc ")) ->
          columnOf(call.arguments().getFirst());
      default -> Optional.empty();
    };
  }

  Expression isNull() {
    return hidesNulls ? Expressions.alwaysTrue() : Expressions.isNull(field.name());
  }

  Expression notNull() {
    return Expressions.notNull(field.name());
  }

  /** Passes every row in which the term is on one of these sides of a constant that is not null. */
  Expression comparedWith(Vector constant, Sides sides) {
    try {
      return switch (columnType().kind()) {
        case VARCHAR -> around(constant.getString(0), sides);
        case BOOLEAN -> around(constant.getLong(0) != 0, sides);
        case VARBINARY -> aroundBytes(constant.getBytes(0), sides);
        // The library orders UUIDs as signed numbers, unlike the bounds that writers store.
        case UUID -> notNull();
        case DOUBLE, REAL -> aroundDouble(constant.getDouble(0), sides);
        case INTEGER, BIGINT ->
            Expressions.or(aroundCounted(constant, sides), wrappedAround(constant, sides));
        case DATE ->
            Expressions.or(aroundCounted(constant, sides), shifted(constant, FIRST_COMMON_DAY));
        case TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE ->
            Expressions.or(
                aroundCounted(constant, sides),
                Expressions.or(
                    shifted(constant, FIRST_COMMON_DAY * Times.MICROS_PER_DAY), inOtherUnits()));
        default -> aroundCounted(constant, sides);
      };
    } catch (ArithmeticException | BadInputException e) {
      // Some values of the column can't be converted.
      return notNull();
    }
  }

  private Type columnType() {
    return columnOf(expr).orElseThrow().type();
  }

  private Expression around(Object value, Sides sides) {
    return any(
        sides,
        Expressions.lessThan(field.name(), value),
        Expressions.equal(field.name(), value),
        Expressions.greaterThan(field.name(), value));
  }

  /** The library takes only constants of a fixed column's own length. */
  private Expression aroundBytes(byte[] value, Sides sides) {
    return field.type() instanceof Types.FixedType fixed && fixed.length() != value.length
        ? notNull()
        : around(ByteBuffer.wrap(value), sides);
  }

  private static Expression any(Sides sides, Expression below, Expression equal, Expression above) {
    Expression none = Expressions.alwaysFalse();
    return Expressions.or(
        sides.equal() ? equal : none,
        Expressions.or(sides.below() ? below : none, sides.above() ? above : none));
  }

  /** In Mayfly the two zeros are equal, and NaN exceeds all else. Bounds know neither. */
  private Expression aroundDouble(double value, Sides sides) {
    if (Double.isNaN(value)) {
      return sides.below() ? notNull() : Expressions.isNaN(field.name());
    }
    if (columnType().equals(Type.REAL) && (float) value != value) {
      return aroundDouble((float) value, new Sides(sides.below(), true, sides.above()));
    }
    Expression numbers =
        value == 0
            ? Expressions.or(around(floating(0.0), sides), around(floating(-0.0), sides))
            : around(floating(value), sides);
    return sides.above() ? Expressions.or(numbers, Expressions.isNaN(field.name())) : numbers;
  }

  /**
   * For a column that is held as integers. What lies beyond the searched range may be on any side.
   */
  private Expression aroundCounted(Vector constant, Sides sides) {
    long value = constant.getLong(0);
    if (expr instanceof Expr.Column
        && constant.type().equals(expr.type())
        && constant.highs() == null
        && value > least()
        && value < most()) {
      return around(literal(value), sides);
    }
    long firstEqual = first(constant, 0);
    long firstAbove = first(constant, 1);
    Expression equal =
        firstAbove == firstEqual + 1 && firstEqual > least() && firstAbove <= most()
            ? Expressions.equal(field.name(), literal(firstEqual))
            : Expressions.and(from(firstEqual), before(firstAbove));
    return any(sides, before(firstEqual), equal, from(firstAbove));
  }

  /**
   * Other engines' truncation of the least numbers overflows, and puts them in a partition of the
   * greatest. A BIGINT may once have been an INTEGER.
   */
  private Expression wrappedAround(Vector constant, Sides sides) {
    if (truncation == 0 || !(sides.below() || constant.getHigh(0) < 0)) {
      return Expressions.alwaysFalse();
    }
    Expression fromNearIntegers =
        Expressions.greaterThan(field.name(), Integer.MAX_VALUE - truncation);
    return columnType().equals(Type.INTEGER)
        ? fromNearIntegers
        : Expressions.or(
            Expressions.and(
                fromNearIntegers,
                Expressions.lessThanOrEqual(field.name(), Integer.MAX_VALUE + truncation)),
            Expressions.greaterThan(field.name(), Long.MAX_VALUE - truncation));
  }

  /**
   * A reader shifts the old calendar's values, so early bounds say nothing of an early constant.
   */
  private Expression shifted(Vector constant, long firstCommon) {
    return bounds.oldCalendar() && orderAt(firstCommon, evaluator(), constant) >= 0
        ? before(firstCommon)
        : Expressions.alwaysFalse();
  }

  /**
   * Milliseconds of the years 1 to 9999 pass for microseconds of 1968 to 1978. Nanoseconds pass for
   * times that are centuries away, unless they lie within a few months of 1970's start.
   */
  private Expression inOtherUnits() {
    long millisPerDay = Times.MICROS_PER_DAY / 1000;
    return bounds.otherUnits()
        ? Expressions.or(
            Expressions.and(from(FIRST_DAY * millisPerDay), before(LAST_DAY * millisPerDay)),
            Expressions.or(before(-FAR_FROM_1970), from(FAR_FROM_1970)))
        : Expressions.alwaysFalse();
  }

  private Expression from(long start) {
    return start == least()
        ? notNull()
        : Expressions.greaterThanOrEqual(field.name(), literal(start));
  }

  private Expression before(long end) {
    return end > most() ? notNull() : Expressions.lessThan(field.name(), literal(end));
  }

  /**
   * The least value at which the term's order from the constant reaches this, or one past the most.
   */
  private long first(Vector constant, int order) {
    Evaluator term = evaluator();
    long low = least();
    long high = most() + 1;
    while (low < high) {
      long middle = low + ((high - low) >>> 1);
      if (orderAt(middle, term, constant) >= order) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private Evaluator evaluator() {
    return Evaluator.of(Plans.renumber(expr, _ -> 0));
  }

  /** The term's order from a constant, at one value of the column. */
  private int orderAt(long value, Evaluator term, Vector constant) {
    Vector probe = new Vector(columnType());
    probe.appendLong(value);
    return Comparing.compare(term.evaluate(new Batch(new Vector[] {probe}, 1)), 0, constant, 0);
  }

  private long least() {
    return switch (columnType().kind()) {
      case DATE -> FIRST_DAY;
      case TIME -> 0;
      case TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> FIRST_DAY * Times.MICROS_PER_DAY;
      case DECIMAL -> -most();
      default -> -most() + (truncation > 0 ? WIDEST_TRUNCATION : 0);
    };
  }

  private long most() {
    Type type = columnType();
    return switch (type.kind()) {
      case DATE -> LAST_DAY;
      case TIME -> Times.MICROS_PER_DAY - 1;
      case TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> LAST_DAY * Times.MICROS_PER_DAY;
      case DECIMAL -> Decimals.powerOfTen(Math.min(type.precision(), Decimals.LONG_DIGITS)) - 2;
      case INTEGER -> Integer.MAX_VALUE - 1;
      default -> Long.MAX_VALUE - 1;
    };
  }

  /** The library would take an infinite double for one beyond every float. */
  private Object floating(double value) {
    return columnType().equals(Type.REAL) ? (Object) (float) value : (Object) value;
  }

  private Object literal(long value) {
    Type type = columnType();
    return type.kind() == Type.Kind.DECIMAL
        ? BigDecimal.valueOf(value, type.scale())
        : Long.valueOf(value);
  }
}
