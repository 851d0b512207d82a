package dev.mayfly.api.plan;

import dev.mayfly.api.data.Binary;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Builds expressions with implicit conversions and inferred types, and takes them apart. */
public final class Exprs {
  public static final Expr TRUE = new Expr.Literal(true, Type.BOOLEAN);

  private static final int MOST_REPEATED_PARTS = 2000;

  private Exprs() {}

  public static Expr column(Schema schema, int index) {
    return new Expr.Column(index, schema.type(index));
  }

  /** A constant whose type follows from its class. */
  public static Expr literal(Object value) {
    Type type =
        switch (value) {
          case Boolean _ -> Type.BOOLEAN;
          case Integer _ -> Type.INTEGER;
          case Long _ -> Type.BIGINT;
          case Double _ -> Type.DOUBLE;
          case String _ -> Type.VARCHAR;
          case Byte _ -> Type.TINYINT;
          case Short _ -> Type.SMALLINT;
          case Float _ -> Type.REAL;
          case Binary _, byte[] _ -> Type.VARBINARY;
          case UUID _ -> Type.UUID;
          case LocalTime _ -> Type.TIME;
          case Duration _ -> Type.INTERVAL;
          case ZonedDateTime _, OffsetDateTime _, Instant _ -> Type.TIMESTAMP_WITH_TIME_ZONE;
          case LocalDate _ -> Type.DATE;
          case LocalDateTime _ -> Type.TIMESTAMP;
          case BigDecimal decimal -> {
            int scale = Math.max(0, decimal.scale());
            yield Type.decimal(Math.max(decimal.setScale(scale).precision(), scale), scale);
          }
          default -> throw new IllegalArgumentException("No type holds a " + value.getClass());
        };
    return new Expr.Literal(value, type);
  }

  /** Converts, unless the type is already right. A quotient of decimals is rounded only once. */
  public static Expr cast(Expr operand, Type type) {
    if (type.kind() == Type.Kind.DECIMAL && isDecimalQuotient(operand)) {
      Expr.Arithmetic quotient = (Expr.Arithmetic) operand;
      return new Expr.Arithmetic(quotient.operator(), quotient.left(), quotient.right(), type);
    } else if (SessionZone.matters(operand.type(), type)) {
      return new Expr.Call(SessionZone.CAST, List.of(operand, SessionZone.key()), type);
    }
    return operand.type().equals(type) ? operand : new Expr.Cast(operand, type);
  }

  /** Whether this divides exact numbers into a DOUBLE. */
  public static boolean isDecimalQuotient(Expr expr) {
    return expr instanceof Expr.Arithmetic quotient
        && quotient.type().equals(Type.DOUBLE)
        && quotient.left().type().isExact();
  }

  /** The type that values of both types are converted to when they meet. */
  public static Type commonType(Type left, Type right) {
    if (left.equals(right)) {
      return left;
    }
    if ((left.hasDate() && right.hasDate())
        || (left.kind() == Type.Kind.TIME && right.kind() == Type.Kind.TIME)) {
      return (right.isZoned() || left.equals(Type.DATE) ? right : left)
          .withPrecision(Math.max(left.precision(), right.precision()));
    }
    if (left.isNested()
        && left.kind() == right.kind()
        && left.fields().size() == right.fields().size()) {
      return commonFields(left, right);
    }
    Checks.require(left.isNumeric() && right.isNumeric(), "Cannot mix %s with %s", left, right);
    if (!left.isExact() || !right.isExact()) {
      return left.equals(Type.DOUBLE) || right.equals(Type.DOUBLE) ? Type.DOUBLE : Type.REAL;
    }
    if (left.isIntegral() && right.isIntegral()) {
      return left.wholeDigits() > right.wholeDigits() ? left : right;
    }
    return decimal(
        Math.max(left.wholeDigits(), right.wholeDigits()), Math.max(left.scale(), right.scale()));
  }

  /** Some engines match the fields of rows by place and others by name, so those must agree. */
  private static Type commonFields(Type left, Type right) {
    List<Schema.Column> fields = new ArrayList<>();
    for (int index = 0; index < left.fields().size(); index++) {
      String first = left.fields().get(index).name();
      String second = right.fields().get(index).name();
      Checks.require(
          first.isEmpty() || second.isEmpty() || first.equalsIgnoreCase(second),
          "Cannot mix %s with %s, whose fields have other names; cast one",
          left,
          right);
      fields.add(
          new Schema.Column(
              first.isEmpty() ? second : first, commonType(left.field(index), right.field(index))));
    }
    return new Type(left.kind(), 0, 0, fields);
  }

  /**
   * Arithmetic whose result is wide enough to be exact, up to 38 digits. No number of places suits
   * every quotient of decimals, so that is a DOUBLE.
   */
  public static Expr arithmetic(Expr.Operator operator, Expr left, Expr right) {
    Type first = left.type();
    Type second = right.type();
    Type common = commonType(first, second);
    if (common.equals(Type.REAL)) {
      // A double has over twice the digits, so rounding its result gives what floats would.
      return cast(
          arithmetic(operator, cast(cast(left, common), Type.DOUBLE), cast(right, common)), common);
    } else if (common.kind() != Type.Kind.DECIMAL) {
      return common.isIntegral()
          ? new Expr.Arithmetic(operator, left, right, common)
          : new Expr.Arithmetic(operator, cast(left, common), cast(right, common), common);
    }
    Type type =
        switch (operator) {
          case ADD, SUBTRACT -> decimal(common.wholeDigits() + 1, common.scale());
          case MULTIPLY ->
              decimal(first.wholeDigits() + second.wholeDigits(), first.scale() + second.scale());
          case DIVIDE -> Type.DOUBLE;
          case MODULO -> common;
        };
    return new Expr.Arithmetic(operator, left, right, type);
  }

  public static Expr compare(Expr.Comparison comparison, Expr left, Expr right) {
    Type common = commonType(left.type(), right.type());
    return common.isExact()
        ? new Expr.Compare(comparison, left, right)
        : new Expr.Compare(comparison, cast(left, common), cast(right, common));
  }

  /** The conjunction of any number of conditions. */
  public static Expr and(List<Expr> conditions) {
    return switch (conditions.size()) {
      case 0 -> TRUE;
      case 1 -> conditions.getFirst();
      default -> new Expr.Logic(Expr.Connective.AND, conditions);
    };
  }

  /** The conditions whose conjunction this is, in order; none for TRUE. */
  public static List<Expr> conjuncts(Expr condition) {
    List<Expr> conjuncts = new ArrayList<>();
    if (condition instanceof Expr.Logic logic && logic.connective() == Expr.Connective.AND) {
      logic.operands().forEach(operand -> conjuncts.addAll(conjuncts(operand)));
    } else if (!condition.equals(TRUE)) {
      conjuncts.add(condition);
    }
    return conjuncts;
  }

  /** The direct operands. */
  public static List<Expr> children(Expr expr) {
    return switch (expr) {
      case Expr.Column _, Expr.Literal _, Expr.Lambda _ -> List.of();
      case Expr.Arithmetic e -> List.of(e.left(), e.right());
      case Expr.Compare e -> List.of(e.left(), e.right());
      case Expr.Logic e -> e.operands();
      case Expr.Not e -> List.of(e.operand());
      case Expr.IsNull e -> List.of(e.operand());
      case Expr.Case e -> List.of(e.condition(), e.then(), e.otherwise());
      case Expr.Cast e -> List.of(e.operand());
      case Expr.Call e -> e.arguments();
    };
  }

  /** Replaces each direct operand. */
  public static Expr mapChildren(Expr expr, UnaryOperator<Expr> change) {
    List<Expr> to = children(expr).stream().map(change).toList();
    return switch (expr) {
      case Expr.Column _, Expr.Literal _, Expr.Lambda _ -> expr;
      case Expr.Arithmetic e -> new Expr.Arithmetic(e.operator(), to.get(0), to.get(1), e.type());
      case Expr.Compare e -> new Expr.Compare(e.comparison(), to.get(0), to.get(1));
      case Expr.Logic e -> new Expr.Logic(e.connective(), to);
      case Expr.Not _ -> new Expr.Not(to.get(0));
      case Expr.IsNull _ -> new Expr.IsNull(to.get(0));
      case Expr.Case _ -> new Expr.Case(to.get(0), to.get(1), to.get(2));
      case Expr.Cast e -> new Expr.Cast(to.get(0), e.type());
      case Expr.Call e -> new Expr.Call(e.name(), to, e.type());
    };
  }

  /** Replaces every column. */
  public static Expr mapColumns(Expr expr, Function<Expr.Column, Expr> change) {
    return expr instanceof Expr.Column column
        ? change.apply(column)
        : mapChildren(expr, child -> mapColumns(child, change));
  }

  /** Replaces each column with the expression that computes it. */
  public static Expr inline(Expr expr, List<Expr> definitions) {
    return mapColumns(expr, column -> definitions.get(column.index()));
  }

  /**
   * Whether {@link #inline} would repeat little of the definitions. Steps that each read a column
   * twice would otherwise double an expression at every one.
   */
  public static boolean inlinesCheaply(List<Expr> exprs, List<Expr> definitions) {
    int[] reads = new int[definitions.size()];
    countReads(exprs, reads);
    long repeated = 0;
    for (int column = 0; column < reads.length; column++) {
      if (reads[column] > 1) {
        repeated += (reads[column] - 1L) * parts(children(definitions.get(column)));
      }
    }
    return repeated <= MOST_REPEATED_PARTS;
  }

  private static void countReads(List<Expr> exprs, int[] reads) {
    for (Expr expr : exprs) {
      if (expr instanceof Expr.Column column) {
        reads[column.index()]++;
      }
      countReads(children(expr), reads);
    }
  }

  private static long parts(List<Expr> exprs) {
    return exprs.stream().mapToLong(expr -> 1 + parts(children(expr))).sum();
  }

  /** The indexes of the columns that the expressions read. */
  public static BitSet columns(List<Expr> exprs) {
    BitSet columns = new BitSet();
    for (Expr expr : exprs) {
      if (expr instanceof Expr.Column column) {
        columns.set(column.index());
      }
      columns.or(columns(children(expr)));
    }
    return columns;
  }

  private static Type decimal(int wholeDigits, int scale) {
    return Type.decimal(Math.clamp((long) wholeDigits + scale, 1, Type.MAX_PRECISION), scale);
  }

  /**
   * The key on which two values are equal, in their common type. A decimal that is too large for
   * that equals none that fits, so it becomes a null. If nulls match, both sides become text
   * instead.
   */
  public static Plan.JoinKey joinKey(Expr left, Expr right, boolean nullSafe) {
    Type type = commonType(left.type(), right.type());
    Predicate<Expr> mayNotFit =
        side -> type.isExact() && side.type().wholeDigits() > type.wholeDigits();
    boolean asText = nullSafe && (mayNotFit.test(left) || mayNotFit.test(right));
    UnaryOperator<Expr> converted =
        side -> {
          Expr key =
              mayNotFit.test(side)
                  ? new Expr.Call("try_cast", List.of(side), type)
                  : cast(side, type);
          return asText
              ? new Expr.Case(
                  new Expr.IsNull(key), cast(side, Type.VARCHAR), cast(key, Type.VARCHAR))
              : key;
        };
    return new Plan.JoinKey(converted.apply(left), converted.apply(right), nullSafe);
  }
}
