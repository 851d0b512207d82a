package dev.mayfly.operators.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.json.JsonChecker;
import dev.mayfly.operators.nested.Canonical;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the text that a user's function gives as JSON, for which the API has no parser. */
final class SoundJson {
  private final List<Type> columns;
  private final boolean needed;
  private final JsonChecker checker = new JsonChecker();

  SoundJson(List<Type> columns) {
    this.columns = columns;
    this.needed = columns.stream().anyMatch(type -> Canonical.holds(type, Type.JSON::equals));
  }

  void require(Row row) {
    if (needed) {
      require(row, columns);
    }
  }

  /** A value of another shape than its type is left for the batch to refuse. */
  private void require(Row row, List<Type> types) {
    for (int at = 0; at < Math.min(row.size(), types.size()); at++) {
      require(row.get(at), types.get(at));
    }
  }

  private void require(@Nullable Object value, Type type) {
    if (value instanceof String text && type.equals(Type.JSON)) {
      byte[] bytes = text.getBytes(UTF_8);
      if (!checker.isValid(bytes, 0, bytes.length)) {
        throw new IllegalArgumentException(ColumnNames.quote(text) + " is not JSON");
      }
    } else if (value instanceof List<?> elements && type.kind() == Type.Kind.ARRAY) {
      elements.forEach(element -> require(element, type.field(0)));
    } else if (value instanceof Map<?, ?> map && type.kind() == Type.Kind.MAP) {
      map.values().forEach(entry -> require(entry, type.field(1)));
    } else if (value instanceof Row fields) {
      require(fields, type.fields().stream().map(field -> field.type()).toList());
    }
  }
}
