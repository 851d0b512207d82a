package dev.mayfly.operators.nested;

import static dev.mayfly.operators.expression.ScalarFunction.strict;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.expression.ScalarFunction;
import java.util.ArrayList;
import java.util.List;

/**
 * The engine's functions of nested values. A call's builder has checked and converted its operands.
 */
public enum NestedFunction {
  /** The array or the row of its operands. */
  MAKE(true),
  /** Takes a row, and a constant place in it from 0. */
  FIELD(false),
  /** The JSON text of any value. */
  JSON_TEXT(false),
  /** The value, or null if it has a null anywhere, and so equals nothing. */
  UNLESS_IT_HAS_NULL(false),
  /** See {@link Canonical}. */
  CANONICAL(false),
  SUBSCRIPT(true),
  ELEMENT_AT(true),
  CARDINALITY(false),
  CONTAINS(false),
  POSITION(false),
  OVERLAP(false),
  MIN(false),
  MAX(false),
  DISTINCT(false),
  INTERSECT(false),
  EXCEPT(false),
  REMOVE(false),
  /** Replaces each element that a second array has with the one at its place in a third. */
  TRANSLATE(false),
  SORT(false),
  REVERSE(false),
  SLICE(true),
  CONCAT(true),
  FLATTEN(false),
  ZIP(true),
  SEQUENCE(true),
  SPLIT(true),
  JOIN(true),
  REPEAT(true),
  NGRAMS(true),
  COMBINATIONS(true),
  CONTAINS_SEQUENCE(false),
  MULTIMAP(true),
  MAP(true),
  MAP_OF_ENTRIES(true),
  /** The same, but it skips null keys, and of equal keys it keeps the first. */
  MAP_OF_FIRST_ENTRIES(false),
  /** Gives a map, or an array of its entries, whose keys may then repeat. */
  SPLIT_TO_MAP(true),
  KEYS(false),
  VALUES(false),
  ENTRIES(true);

  /** Starts the name in each call. No query can spell it. */
  public static final String PREFIX = "nested ";

  private final boolean mayFail;

  NestedFunction(boolean mayFail) {
    this.mayFail = mayFail;
  }

  /** The function of a call whose name has the {@link #PREFIX}. */
  public static NestedFunction named(String name) {
    return valueOf(name.substring(PREFIX.length()));
  }

  public boolean mayFail() {
    return mayFail;
  }

  public Expr call(Type result, List<Expr> operands) {
    boolean needsForm =
        comparesElements() && Canonical.isNeededBy(operands.getFirst().type().field(0));
    List<Expr> given = new ArrayList<>(operands);
    if (needsForm) {
      given.subList(choosesElements() ? 1 : 0, given.size()).replaceAll(Canonical::of);
    }
    return new Expr.Call(PREFIX + name(), List.copyOf(given), result);
  }

  private boolean comparesElements() {
    return switch (this) {
      case CONTAINS, CONTAINS_SEQUENCE, POSITION, OVERLAP -> true;
      default -> choosesElements();
    };
  }

  private boolean choosesElements() {
    return switch (this) {
      case MIN, MAX, DISTINCT, INTERSECT, EXCEPT, REMOVE, SORT -> true;
      default -> false;
    };
  }

  public Expr call(Type result, Expr... operands) {
    return call(result, List.of(operands));
  }

  public boolean isCalledBy(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(PREFIX + name());
  }

  private static ScalarFunction choosing(Expr.Call call, ScalarFunction.OfRow choice) {
    Type element = call.arguments().getFirst().type().field(0);
    return strict(Canonical.isNeededBy(element) ? new OwnForms(call, choice) : choice);
  }

  /** The code for a call. */
  public ScalarFunction bind(Expr.Call call) {
    Type first = call.arguments().getFirst().type();
    Lookups lookups = new Lookups(first);
    ArrayFunctions arrays = new ArrayFunctions();
    MapFunctions maps = new MapFunctions();
    TextArrays texts = new TextArrays();
    return switch (this) {
      case MAKE -> arrays::make;
      case CANONICAL -> strict(Canonical.ofRow(first));
      case FIELD -> lookups::field;
      case JSON_TEXT -> strict(NestedCasts.toJson(first));
      case UNLESS_IT_HAS_NULL -> strict(new NestedComparison(first)::unlessItHasNull);
      case SUBSCRIPT, ELEMENT_AT ->
          strict((in, row, out) -> lookups.element(in, row, out, this == SUBSCRIPT));
      case CARDINALITY -> strict(lookups::cardinality);
      case CONTAINS -> strict(lookups::contains);
      case POSITION -> strict(lookups::position);
      case OVERLAP -> strict(arrays::overlap);
      case MIN, MAX ->
          choosing(call, (in, row, out) -> lookups.extreme(in, row, out, this == MAX ? 1 : -1));
      case DISTINCT, EXCEPT, INTERSECT ->
          choosing(call, (in, row, out) -> arrays.distinct(in, row, out, this == INTERSECT));
      case REMOVE -> choosing(call, lookups::remove);
      case TRANSLATE -> strict(arrays::translate);
      case SORT -> choosing(call, arrays::sort);
      case REVERSE -> strict(arrays::reverse);
      case SLICE -> strict(arrays::slice);
      case CONCAT -> strict(arrays::concat);
      case FLATTEN -> strict(arrays::flatten);
      case REPEAT -> new Regrouping()::repeat;
      case NGRAMS -> strict(new Regrouping()::ngrams);
      case COMBINATIONS -> strict(new Regrouping()::combinations);
      case CONTAINS_SEQUENCE -> strict(new Regrouping()::containsSequence);
      case MULTIMAP -> strict(new Regrouping()::multimap);
      case ZIP -> strict(arrays::zip);
      case SEQUENCE -> strict(arrays::sequence);
      case SPLIT -> strict(texts::split);
      case JOIN -> strict(texts::join);
      case SPLIT_TO_MAP -> strict(texts::splitToMap);
      case MAP -> strict(maps::ofArrays);
      case MAP_OF_ENTRIES, MAP_OF_FIRST_ENTRIES ->
          strict((in, row, out) -> maps.ofEntries(in, row, out, this == MAP_OF_FIRST_ENTRIES));
      case KEYS, VALUES -> strict((in, row, out) -> maps.side(in, row, out, this == KEYS ? 0 : 1));
      case ENTRIES -> strict(maps::entries);
    };
  }
}
