package dev.mayfly.tables.commit;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.RowFunction;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.operators.row.Closures;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.Tally;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Tells the commit stage which rows a MERGE could have matched. It takes the least and the greatest
 * of each of the source's keys, and gives a condition on the table, as the path of a {@link Tally}.
 *
 * @param keys the table's side of each key, over the columns of its scan
 */
public record SourceKeys(List<Expr> keys, List<Type> sourceTypes) implements RowFunction {
  private static final int MOST_CHARACTERS = 60_000;

  @Override
  public void apply(Row bounds, Consumer<Row> output) throws IOException {
    List<Expr> conditions = new ArrayList<>();
    for (int index = 0; index < 2 * keys.size(); index++) {
      Expr key = keys.get(index / 2);
      Object bound = bounds.values().get(index);
      // Text that is not UTF-8 loses its order as a String. A null bound rightly passes no row.
      if (!(bound instanceof String text && text.contains("\uFFFD"))) {
        conditions.add(
            new Expr.Compare(
                index % 2 == 0 ? Expr.Comparison.GREATER_OR_EQUAL : Expr.Comparison.LESS_OR_EQUAL,
                key,
                new Expr.Literal(bound, sourceTypes.get(index / 2))));
      }
    }
    String encoded =
        Base64.getEncoder().encodeToString(Closures.serialize(Exprs.and(conditions), "A key"));
    if (encoded.length() <= MOST_CHARACTERS) {
      output.accept(Row.of(Tally.CONDITION + encoded));
    }
  }

  /** A statement's reads. The one that finds rows to change is narrowed, if a tally tells how. */
  static List<Wanted> narrow(List<Wanted> reads, List<Tally> tallies) throws IOException {
    for (Tally tally : tallies) {
      if (tally.path().startsWith(Tally.CONDITION)) {
        Expr matched = decode(tally.path().substring(Tally.CONDITION.length()));
        return reads.stream()
            .map(
                read ->
                    read.fields().contains(StoredField.PATH)
                        ? new Wanted(read.fields(), Exprs.and(List.of(read.condition(), matched)))
                        : read)
            .toList();
      }
    }
    return reads;
  }

  private static Expr decode(String encoded) throws IOException {
    try {
      return (Expr)
          Objects.requireNonNull(
              Closures.deserialize(
                  Base64.getDecoder().decode(encoded), Expr.class.getClassLoader()));
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }
}
