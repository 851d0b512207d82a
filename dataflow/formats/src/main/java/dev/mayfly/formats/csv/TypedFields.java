package dev.mayfly.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.ValueParser;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The fields that the table declares as anything but text, whether or not the job reads them. They
 * help to tell rows from other lines.
 */
final class TypedFields {
  private record Typed(int field, ValueParser parser, Vector scratch) {}

  private final List<Typed> typed = new ArrayList<>();

  /** Takes the field of each declared column, which is negative if the file lacks it. */
  TypedFields(TableFormat format, int[] fields) {
    for (int index = 0; index < fields.length; index++) {
      Schema.Column column = format.declared().columns().get(index);
      if (fields[index] >= 0 && !column.type().equals(Type.VARCHAR)) {
        ValueParser parser = ValueParser.of(column, format.options(), false);
        // Numbers go first, since a first byte tells most about them.
        typed.add(
            column.type().isNumeric() ? 0 : typed.size(),
            new Typed(fields[index], parser, new Vector(column.type())));
      }
    }
  }

  /** Their places in a record. */
  IntStream fields() {
    return typed.stream().mapToInt(Typed::field);
  }

  boolean isEmpty() {
    return typed.isEmpty();
  }

  /** Whether each of them that a record has can hold its value. */
  boolean allHold(List<String> values) {
    return typed.stream()
        .allMatch(each -> each.field() >= values.size() || holds(each, values::get));
  }

  /** Whether any of them can hold its value in a whole record. */
  boolean anyHolds(IntFunction<String> values) {
    return typed.stream().anyMatch(each -> holds(each, values));
  }

  private static boolean holds(Typed column, IntFunction<String> values) {
    byte[] value = values.apply(column.field()).getBytes(UTF_8);
    try {
      column.scratch().clear();
      column.parser().append(value, 0, value.length, column.scratch());
      return true;
    } catch (BadValueException e) {
      return false;
    }
  }
}
