package dev.mayfly.statements.plan;

import dev.mayfly.api.data.Schema;
import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Names the columns of a table or a view that is made from a query. */
final class NewColumns {
  private NewColumns() {}

  /** The query's columns, under the given names if there are any. */
  static Schema of(Schema query, List<Identifier> given, Place place) {
    List<Identifier> names =
        given.isEmpty()
            ? inLowerCase(query).columns().stream()
                .map(column -> new Identifier(column.name(), place))
                .toList()
            : given;
    if (names.size() != query.size()) {
      throw place.error(
          SqlException.Code.TYPE_MISMATCH,
          "The query has %d columns, but %d are named".formatted(query.size(), names.size()));
    }
    Identifier.requireDistinct(names);
    return new Schema(
        IntStream.range(0, names.size())
            .mapToObj(at -> new Schema.Column(names.get(at).name(), query.type(at)))
            .toList());
  }

  static Schema inLowerCase(Schema schema) {
    return new Schema(
        schema.columns().stream()
            .map(column -> new Schema.Column(column.name().toLowerCase(Locale.ROOT), column.type()))
            .toList());
  }
}
