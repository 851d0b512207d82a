package dev.mayfly.operators.scalar;

import static dev.mayfly.operators.nested.NestedFunction.CARDINALITY;
import static dev.mayfly.operators.nested.NestedFunction.CONCAT;
import static dev.mayfly.operators.nested.NestedFunction.CONTAINS;
import static dev.mayfly.operators.nested.NestedFunction.DISTINCT;
import static dev.mayfly.operators.nested.NestedFunction.ELEMENT_AT;
import static dev.mayfly.operators.nested.NestedFunction.ENTRIES;
import static dev.mayfly.operators.nested.NestedFunction.EXCEPT;
import static dev.mayfly.operators.nested.NestedFunction.FIELD;
import static dev.mayfly.operators.nested.NestedFunction.FLATTEN;
import static dev.mayfly.operators.nested.NestedFunction.INTERSECT;
import static dev.mayfly.operators.nested.NestedFunction.JOIN;
import static dev.mayfly.operators.nested.NestedFunction.KEYS;
import static dev.mayfly.operators.nested.NestedFunction.MAKE;
import static dev.mayfly.operators.nested.NestedFunction.MAP;
import static dev.mayfly.operators.nested.NestedFunction.MAP_OF_ENTRIES;
import static dev.mayfly.operators.nested.NestedFunction.MAP_OF_FIRST_ENTRIES;
import static dev.mayfly.operators.nested.NestedFunction.MAX;
import static dev.mayfly.operators.nested.NestedFunction.MIN;
import static dev.mayfly.operators.nested.NestedFunction.OVERLAP;
import static dev.mayfly.operators.nested.NestedFunction.POSITION;
import static dev.mayfly.operators.nested.NestedFunction.REMOVE;
import static dev.mayfly.operators.nested.NestedFunction.REVERSE;
import static dev.mayfly.operators.nested.NestedFunction.SEQUENCE;
import static dev.mayfly.operators.nested.NestedFunction.SLICE;
import static dev.mayfly.operators.nested.NestedFunction.SORT;
import static dev.mayfly.operators.nested.NestedFunction.SPLIT;
import static dev.mayfly.operators.nested.NestedFunction.SPLIT_TO_MAP;
import static dev.mayfly.operators.nested.NestedFunction.SUBSCRIPT;
import static dev.mayfly.operators.nested.NestedFunction.VALUES;
import static dev.mayfly.operators.nested.NestedFunction.ZIP;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.nested.NestedFunction;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The constructors and functions of arrays, maps and rows. */
final class NestedRules {
  private static final Type TEXTS = Type.array(Type.VARCHAR);
  private static final Type TEXT_MAP = Type.map(Type.VARCHAR, Type.VARCHAR);

  private NestedRules() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "array of" -> new Rule(0, Rule.MANY, NestedRules::arrayOf);
      case "row" ->
          new Rule(
              1,
              Rule.MANY,
              in -> MAKE.call(Type.unnamedRow(in.stream().map(Expr::type).toList()), in));
      case "field of" -> Rule.binary(NestedRules::field);
      case "[]" ->
          Rule.binary(
              (value, key) ->
                  value.type().kind() == Type.Kind.ROW
                      ? fieldAt(value, key)
                      : element(SUBSCRIPT, value, key));
      case "element_at" -> Rule.binary((value, key) -> element(ELEMENT_AT, value, key));
      case "cardinality" -> Rule.unary(value -> CARDINALITY.call(Type.BIGINT, collection(value)));
      case "array_position" ->
          new Rule(2, 2, in -> POSITION.call(Type.BIGINT, withMember(array(in.get(0)), in.get(1))));
      case "array_remove" ->
          new Rule(2, 2, in -> likeFirst(REMOVE, withMember(array(in.get(0)), in.get(1))));
      case "array_min" -> Rule.unary(value -> MIN.call(elementType(value), array(value)));
      case "array_max" -> Rule.unary(value -> MAX.call(elementType(value), array(value)));
      case "array_distinct" -> new Rule(1, 1, in -> likeFirst(DISTINCT, arrays(in)));
      case "array_sort" -> new Rule(1, 1, in -> likeFirst(SORT, arrays(in)));
      case "array_intersect" -> new Rule(2, 2, in -> likeFirst(INTERSECT, arrays(in)));
      case "array_except" -> new Rule(2, 2, in -> likeFirst(EXCEPT, arrays(in)));
      case "array_union" ->
          new Rule(2, 2, in -> likeFirst(DISTINCT, List.of(likeFirst(CONCAT, arrays(in)))));
      case "arrays_overlap" -> new Rule(2, 2, in -> OVERLAP.call(Type.BOOLEAN, arrays(in)));
      case "slice" ->
          new Rule(
              3,
              3,
              in ->
                  likeFirst(SLICE, List.of(array(in.get(0)), whole(in.get(1)), whole(in.get(2)))));
      case "flatten" ->
          Rule.unary(
              value -> FLATTEN.call(array(new Expr.Column(0, elementType(value))).type(), value));
      case "zip" -> new Rule(2, Rule.MANY, NestedRules::zip);
      case "sequence" -> new Rule(2, 3, NestedRules::sequence);
      case "split" ->
          new Rule(
              2, 3, in -> SPLIT.call(TEXTS, checked(in, 2, NestedRules::text, NestedRules::whole)));
      case "split_to_map" ->
          new Rule(
              3, 3, in -> SPLIT_TO_MAP.call(TEXT_MAP, in.stream().map(NestedRules::text).toList()));
      case "array_join" ->
          new Rule(
              2,
              3,
              in ->
                  JOIN.call(
                      Type.VARCHAR,
                      checked(in, 1, value -> Exprs.cast(array(value), TEXTS), NestedRules::text)));
      case "map" -> new Rule(0, 2, NestedRules::mapOf);
      case "map_keys" ->
          Rule.unary(value -> KEYS.call(Type.array(map(value).type().field(0)), map(value)));
      case "map_values" ->
          Rule.unary(value -> VALUES.call(Type.array(map(value).type().field(1)), map(value)));
      case "map_entries" -> Rule.unary(value -> entries(map(value)));
      case "map_from_entries" -> Rule.unary(value -> ofEntries(MAP_OF_ENTRIES, value));
      case "map of first entries" -> Rule.unary(value -> ofEntries(MAP_OF_FIRST_ENTRIES, value));
      case "map_concat" -> new Rule(2, Rule.MANY, NestedRules::mapConcat);
      default -> null;
    };
  }

  /** What a function of text means for these operands, or null if it keeps its meaning. */
  static @Nullable Rule overload(String name, List<Expr> operands) {
    if (operands.stream().noneMatch(operand -> operand.type().kind() == Type.Kind.ARRAY)) {
      return null;
    }
    return switch (name) {
      case "contains" ->
          new Rule(
              2, 2, in -> CONTAINS.call(Type.BOOLEAN, withMember(array(in.get(0)), in.get(1))));
      case "length", "len" -> find("cardinality");
      case "reverse" -> new Rule(1, 1, in -> likeFirst(REVERSE, in));
      case "||", "concat" -> new Rule(2, Rule.MANY, NestedRules::concat);
      default -> null;
    };
  }

  private static Expr require(Expr value, Type ofNull, String what, Predicate<Type> suits) {
    Expr typed = value.equals(Coercion.NULL) ? new Expr.Literal(null, ofNull) : value;
    if (!suits.test(typed.type())) {
      throw new IllegalArgumentException(
          "Expected "
              + what
              + " but got "
              + value.type()
              + (ofNull.isNested() && value.type().equals(Type.VARCHAR)
                  ? ". If that is JSON text, declare the column with its nested type, cast it, or"
                      + " use ->>"
                  : ""));
    }
    return typed;
  }

  static Expr array(Expr value) {
    return require(value, TEXTS, "an ARRAY", type -> type.kind() == Type.Kind.ARRAY);
  }

  static Expr map(Expr value) {
    return require(value, TEXT_MAP, "a MAP", type -> type.kind() == Type.Kind.MAP);
  }

  private static Expr collection(Expr value) {
    return require(
        value, TEXTS, "an ARRAY or a MAP", type -> type.isNested() && type.kind() != Type.Kind.ROW);
  }

  static Expr whole(Expr value) {
    return require(Coercion.numeric(value), Type.BIGINT, "a whole number", Type::isIntegral);
  }

  static Expr text(Expr value) {
    return require(value, Type.VARCHAR, "VARCHAR", Type.VARCHAR::equals);
  }

  private static List<Expr> checked(
      List<Expr> in, int count, UnaryOperator<Expr> first, UnaryOperator<Expr> rest) {
    return Stream.concat(in.stream().limit(count).map(first), in.stream().skip(count).map(rest))
        .toList();
  }

  static List<Expr> arrays(List<Expr> in) {
    return Coercion.unify(in.stream().map(NestedRules::array).toList());
  }

  private static Type elementType(Expr array) {
    return array(array).type().field(0);
  }

  private static Expr likeFirst(NestedFunction function, List<Expr> in) {
    return function.call(in.getFirst().type(), in);
  }

  private static Expr arrayOf(List<Expr> in) {
    if (in.isEmpty()) {
      return new Expr.Literal(List.of(), TEXTS);
    }
    List<Expr> elements = Coercion.unify(in);
    return MAKE.call(Type.array(elements.getFirst().type()), elements);
  }

  private static Expr field(Expr value, Expr name) {
    Type type = require(value, TEXTS, "a ROW", each -> each.kind() == Type.Kind.ROW).type();
    String wanted = String.valueOf(((Expr.Literal) name).value());
    int index = new Schema(type.fields()).find(wanted);
    if (index < 0) {
      throw new IllegalArgumentException("There is no field " + wanted + " in " + type);
    }
    return field(value, index);
  }

  static Expr field(Expr row, int index) {
    return FIELD.call(row.type().field(index), row, Exprs.literal(index));
  }

  private static Expr fieldAt(Expr row, Expr place) {
    int count = row.type().fields().size();
    if (place instanceof Expr.Literal literal
        && literal.value() instanceof Integer number
        && number >= 1
        && number <= count) {
      return field(row, number - 1);
    }
    throw new IllegalArgumentException(
        "A ROW takes a constant from 1 to " + count + " in brackets, or a name after a dot");
  }

  private static Expr element(NestedFunction function, Expr value, Expr key) {
    Type type = collection(value).type();
    return type.kind() == Type.Kind.MAP
        ? function.call(type.field(1), withMember(value, key))
        : function.call(type.field(0), array(value), whole(key));
  }

  /** Converts an array or a map, and a value, so that the value could be an element or a key. */
  private static List<Expr> withMember(Expr collection, Expr member) {
    Type type = collection.type();
    boolean isMap = type.kind() == Type.Kind.MAP;
    Expr members = isMap ? KEYS.call(Type.array(type.field(0)), collection) : collection;
    Type common =
        elementType(Coercion.unify(List.of(members, arrayOf(List.of(member)))).getFirst());
    return List.of(
        NestedCoercion.convert(
            collection, isMap ? Type.map(common, type.field(1)) : Type.array(common)),
        NestedCoercion.convert(member, common));
  }

  /** An operand that has fewer levels of arrays than another is one element. */
  private static Expr concat(List<Expr> in) {
    int most = in.stream().mapToInt(each -> levels(each.type())).max().orElseThrow();
    if (in.contains(Coercion.NULL)) {
      throw new IllegalArgumentException("NULL may be an array or an element here, so cast it");
    }
    return likeFirst(
        CONCAT,
        arrays(
            in.stream()
                .map(each -> levels(each.type()) < most ? arrayOf(List.of(each)) : each)
                .toList()));
  }

  static int levels(Type type) {
    return type.kind() == Type.Kind.ARRAY ? 1 + levels(type.field(0)) : 0;
  }

  private static Expr zip(List<Expr> in) {
    return ZIP.call(
        Type.array(Type.unnamedRow(in.stream().map(NestedRules::elementType).toList())),
        in.stream().map(NestedRules::array).toList());
  }

  private static Expr sequence(List<Expr> in) {
    if (in.size() == 2 && Coercion.unify(in).getFirst().type().equals(Type.DATE)) {
      return SEQUENCE.call(Type.array(Type.DATE), Coercion.unify(in));
    }
    return SEQUENCE.call(Type.array(Type.BIGINT), in.stream().map(NestedRules::whole).toList());
  }

  private static Expr mapOf(List<Expr> in) {
    if (in.size() == 1) {
      throw new IllegalArgumentException("It takes an array of keys and an array of values");
    }
    return in.isEmpty()
        ? new Expr.Literal(Map.of(), TEXT_MAP)
        : MAP.call(
            Type.map(elementType(in.get(0)), elementType(in.get(1))),
            array(in.get(0)),
            array(in.get(1)));
  }

  private static Expr entries(Expr map) {
    return ENTRIES.call(Type.array(Type.unnamedRow(new Schema(map.type().fields()).types())), map);
  }

  private static Expr ofEntries(NestedFunction function, Expr entries) {
    Type entry = elementType(entries);
    if (entry.kind() != Type.Kind.ROW || entry.fields().size() != 2) {
      throw new IllegalArgumentException(
          "Expected an ARRAY of rows of two fields but got " + entries.type());
    }
    return function.call(Type.map(entry.field(0), entry.field(1)), entries);
  }

  /** Of equal keys, that of the last map counts. */
  private static Expr mapConcat(List<Expr> in) {
    List<Expr> maps = Coercion.unify(in.stream().map(NestedRules::map).toList());
    return ofEntries(
        MAP_OF_FIRST_ENTRIES,
        likeFirst(CONCAT, maps.reversed().stream().map(NestedRules::entries).toList()));
  }
}
