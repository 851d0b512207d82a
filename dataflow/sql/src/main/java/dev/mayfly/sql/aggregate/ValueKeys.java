package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.function.GenericFunctions;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.subquery.Relations;
import java.util.Arrays;
import java.util.List;

/**
 * The further keys by which the copies of a row are grouped, each for its own value. Copies share a
 * column where they can, since every column costs each row a miss of the processor's cache.
 *
 * <p>With several copies, the first key is a tag. It holds the copy's number, and above that the
 * high bits of its value if that is only counted. Any other value has a key to itself, since text
 * that shared one with JSON would be taken for JSON.
 *
 * @param values that of each copy, though the last copy may have none
 * @param counted the integers among them that are only counted
 */
record ValueKeys(Copies copies, List<Expr> values, List<Expr> counted) {
  private static final long MOST_COPIES = 1 << Character.SIZE;

  List<Expr> keys() {
    if (copies.count() == 1) {
      return List.of(counted.isEmpty() ? values.getFirst() : highBits(values.getFirst()));
    }
    Expr tag = Exprs.cast(copies.number(), Type.BIGINT);
    if (!counted.isEmpty()) {
      tag = new Expr.Call(GenericFunctions.TAGGED, List.of(countedValue(), tag), Type.BIGINT);
    }
    return Relations.concat(List.of(tag), whole().stream().map(this::inOwnCopy).toList());
  }

  /** The copy's value if that is only counted, and otherwise null. */
  Expr countedValue() {
    if (copies.count() == 1) {
      return counted.getFirst();
    }
    Expr[] byCopy = new Expr[copies.count()];
    Arrays.fill(byCopy, new Expr.Literal(null, Type.BIGINT));
    counted.forEach(value -> byCopy[values.indexOf(value)] = Exprs.cast(value, Type.BIGINT));
    return choose(byCopy, 0, byCopy.length);
  }

  /** It halves the copies, since a chain of hundreds of choices would be too deep to plan. */
  private Expr choose(Expr[] byCopy, int from, int to) {
    if (Arrays.stream(byCopy, from, to).allMatch(byCopy[from]::equals)) {
      return byCopy[from];
    }
    int middle = (from + to) >>> 1;
    return new Expr.Case(
        Scalars.apply("<", copies.number(), Exprs.literal(middle)),
        choose(byCopy, from, middle),
        choose(byCopy, middle, to));
  }

  /** A value in its own copy, and null in the others. */
  Expr inOwnCopy(Expr value) {
    return copies.onlyIn(copy -> copy == values.indexOf(value), value);
  }

  /** The key of a value that is not only counted, among the columns that the keys became. */
  Expr valueIn(List<Expr> grouped, Expr value) {
    return grouped.get(grouped.size() - whole().size() + whole().indexOf(value));
  }

  /** A column in the groups of one value, and null in the others. */
  Expr onlyFor(Expr value, List<Expr> grouped, Expr column) {
    return copies.count() == 1
        ? column
        : Copies.onlyIf(
            isOf(
                value,
                Scalars.apply("bitwise_and", grouped.getFirst(), Exprs.literal(MOST_COPIES - 1))),
            column);
  }

  private Expr isOf(Expr value, Expr copy) {
    return copies.isAmong(each -> each == values.indexOf(value), copy);
  }

  private List<Expr> whole() {
    return values.stream().filter(value -> !counted.contains(value)).toList();
  }

  private static Expr highBits(Expr integer) {
    return new Expr.Call("high bits", List.of(integer), Type.BIGINT);
  }
}
