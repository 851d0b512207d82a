package dev.mayfly.sql.translate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.subquery.Relations;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One UNNEST. The engine unnests a single array, so a map becomes its entries, and several are
 * zipped.
 *
 * @param count how many arrays and maps it has
 * @param numbered whether it has WITH ORDINALITY
 * @param named how many columns the query names
 */
record Unnesting(int count, boolean numbered, int named, boolean keepsEmpty) {
  /** Unnests the first columns of a plan. It yields the others, and then the new ones. */
  Plan of(Plan input) {
    List<Expr> given = Relations.columns(input);
    List<Expr> arrays = given.stream().limit(count).map(Unnesting::asArray).toList();
    Expr array =
        count == 1
            ? arrays.getFirst()
            : Scalars.apply("zip", arrays.stream().map(Unnesting::orEmpty).toList());
    Plan unnested =
        new Plan.Unnest(
            Relations.project(
                input, Relations.concat(List.of(array), given.subList(count, given.size()))),
            keepsEmpty);
    List<Expr> columns = Relations.columns(unnested);
    List<Expr> elements = count == 1 ? columns.subList(0, 1) : fields(columns.getFirst());
    List<Expr> made = elements.stream().flatMap(element -> fields(element).stream()).toList();
    int wanted = numbered ? named - 1 : named;
    if (made.size() != wanted) {
      // As in Athena and DuckDB, one name for an array of rows stands for the whole row.
      if (wanted != count || !arrays.equals(given.subList(0, count))) {
        throw new IllegalArgumentException(
            "It has %d columns, but %d are named".formatted(made.size() + named - wanted, named));
      }
      made = elements;
    }
    List<Expr> outputs = Relations.concat(columns.subList(1, columns.size() - 1), made);
    return Relations.project(
        unnested, numbered ? Relations.concat(outputs, List.of(columns.getLast())) : outputs);
  }

  /** A null array must not take the rows of those beside it. */
  private static Expr orEmpty(Expr array) {
    return Scalars.apply("coalesce", array, new Expr.Literal(List.of(), array.type()));
  }

  private static Expr asArray(Expr value) {
    return switch (value.type().kind()) {
      case ARRAY -> value;
      case MAP -> Scalars.apply("map_entries", value);
      default ->
          throw new IllegalArgumentException(
              "Expected an ARRAY or a MAP but got "
                  + value.type()
                  + "; for JSON text, use json_each");
    };
  }

  private static List<Expr> fields(Expr value) {
    return value.type().kind() == Type.Kind.ROW
        ? IntStream.rangeClosed(1, value.type().fields().size())
            .mapToObj(place -> Scalars.apply("[]", value, Exprs.literal(place)))
            .toList()
        : List.of(value);
  }
}
