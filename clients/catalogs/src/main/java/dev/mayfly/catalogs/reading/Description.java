package dev.mayfly.catalogs.reading;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.scalar.TrinoTypeNames;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.tables.TableColumn;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a table, a view or an external table looks like.
 *
 * @param query a view's
 */
public record Description(
    TableName name, List<Column> columns, @Nullable String comment, @Nullable String query) {
  Description withoutComments() {
    return new Description(
        name,
        columns.stream()
            .map(each -> new Column(each.name(), each.type(), each.required(), null))
            .toList(),
        null,
        query);
  }

  Description withoutQuery() {
    return new Description(name, columns, comment, null);
  }

  long lengthOfComments() {
    return Stream.concat(
            Stream.ofNullable(comment),
            columns.stream().flatMap(each -> Stream.ofNullable(each.comment())))
        .mapToLong(String::length)
        .sum();
  }

  /** At most what its rows take as JSON, in which a character may need six bytes. */
  long mostBytes() {
    long names = name.toString().length();
    return 6 * (lengthOfComments() + (query == null ? 0 : query.length()))
        + columns.stream()
            .mapToLong(each -> 150 + 6 * (names + each.name().length() + each.typeName().length()))
            .sum();
  }

  /** One of its columns. */
  public record Column(String name, Type type, boolean required, @Nullable String comment) {
    /** Columns that may be null, and have no comments. */
    public static List<Column> of(Schema schema) {
      return schema.columns().stream()
          .map(column -> new Column(column.name(), column.type(), false, null))
          .toList();
    }

    static List<Column> allOf(List<TableColumn> columns) {
      return columns.stream()
          .map(each -> new Column(each.name(), each.type(), each.required(), each.comment()))
          .toList();
    }

    /** As Trino spells it. */
    public String typeName() {
      return TrinoTypeNames.name(type);
    }
  }
}
