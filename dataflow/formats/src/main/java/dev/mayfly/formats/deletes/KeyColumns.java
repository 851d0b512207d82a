package dev.mayfly.formats.deletes;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.Amendments.KeyField;
import dev.mayfly.formats.TableFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The columns of a scan, followed by those fields of some keys that are not among them. */
final class KeyColumns {
  private final Map<KeyField, Integer> places = new HashMap<>();
  private TableFormat format;

  KeyColumns(TableFormat scanned, List<KeyField> fields) {
    format = scanned;
    fields.forEach(field -> places.computeIfAbsent(field, this::findOrAdd));
  }

  private int findOrAdd(KeyField key) {
    Type type = key.type();
    StoredField field = new StoredField(key.ids().getLast(), false, List.of());
    for (int id : key.ids().reversed().subList(1, key.ids().size())) {
      type = Type.row(List.of(new Schema.Column("key", type)));
      field = new StoredField(id, false, List.of(field));
    }
    int[] needed = format.needed();
    for (int place = 0; place < needed.length && !type.isNested(); place++) {
      if (Objects.requireNonNull(format.fieldIds()).get(needed[place]).id() == field.id()
          && format.declared().type(needed[place]).equals(type)) {
        return place;
      }
    }
    // Filters and paths go by name, and a dropped column's may have been given to another.
    String name = key.name();
    while (format.declared().find(name) >= 0) {
      name += "'";
    }
    add(new Schema.Column(name, type), field);
    return needed.length;
  }

  private void add(Schema.Column column, StoredField field) {
    int[] needed = Arrays.copyOf(format.needed(), format.needed().length + 1);
    needed[needed.length - 1] = format.declared().size();
    List<StoredField> ids = new ArrayList<>(Objects.requireNonNull(format.fieldIds()));
    ids.add(field);
    format =
        new TableFormat(
            format.location(),
            format.declared().concat(Schema.of(column)),
            needed,
            format.options(),
            format.jsonPaths(),
            format.shapes(),
            format.filter(),
            format.others(),
            ids);
  }

  TableFormat format() {
    return format;
  }

  /** Where the fields of a key are in a batch of {@link #format}. */
  int[] placesOf(List<KeyField> key) {
    return key.stream().mapToInt(field -> Objects.requireNonNull(places.get(field))).toArray();
  }

  /** Equal for two rows if each of these fields is equal, or null in both. */
  static @Nullable Object keyOf(Batch batch, int[] places, int row) {
    if (places.length == 1) {
      return leafOf(batch.column(places[0]).get(row));
    }
    List<@Nullable Object> values = new ArrayList<>(places.length);
    for (int place : places) {
      values.add(leafOf(batch.column(place).get(row)));
    }
    return values;
  }

  private static @Nullable Object leafOf(@Nullable Object value) {
    return value instanceof Row struct ? leafOf(struct.get(0)) : value;
  }
}
