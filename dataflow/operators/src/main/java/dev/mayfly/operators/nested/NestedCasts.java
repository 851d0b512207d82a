package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.json.NestedJson;
import dev.mayfly.formats.json.NestedParser;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.operators.expression.Casts;
import dev.mayfly.operators.expression.ScalarFunction;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Conversions from and to nested types. Their text is JSON. */
public final class NestedCasts {
  private NestedCasts() {}

  /** As {@link Casts#ofRow}, where one of two different types is nested. */
  public static ScalarFunction.OfRow ofRow(
      Type from, Type to, BiFunction<Type, Type, ScalarFunction.OfRow> ofMembers) {
    if (to.equals(Type.VARCHAR)) {
      return toJson(from);
    } else if (from.equals(Type.VARCHAR)) {
      return fromJson(to);
    } else if (from.kind() != to.kind() || from.fields().size() != to.fields().size()) {
      throw new IllegalArgumentException("Cannot cast " + from + " to " + to);
    }
    return byMember(from, to, ofMembers);
  }

  /** Converts between two types of one shape, with this code for each pair of their fields. */
  public static ScalarFunction.OfRow byMember(
      Type from, Type to, BiFunction<Type, Type, ScalarFunction.OfRow> conversion) {
    return byMember(from, to, IntStream.range(0, to.fields().size()).toArray(), conversion);
  }

  /** The same, given which field of the first type each field of the second comes from. */
  public static ScalarFunction.OfRow byMember(
      Type from, Type to, int[] sources, BiFunction<Type, Type, ScalarFunction.OfRow> conversion) {
    List<Field> fields =
        IntStream.range(0, to.fields().size())
            .mapToObj(index -> new Field(from.field(sources[index]), to.field(index), conversion))
            .toList();
    Members members = new Members();
    NestedBuilder built = new NestedBuilder();
    return (in, row, out) -> {
      members.open(in[0], row);
      built.clear();
      for (int member = 0; member < members.size(); member++) {
        int field = member % fields.size();
        fields.get(field).convert(members, member - field + sources[field], built);
      }
      if (to.kind() == Type.Kind.MAP) {
        built.orderEntries(0, to);
      }
      built.appendTo(out);
    };
  }

  static ScalarFunction.OfRow toJson(Type from) {
    NestedJson json = new NestedJson(from);
    return (in, row, out) -> json.append(in[0], row, out);
  }

  private static ScalarFunction.OfRow fromJson(Type to) {
    NestedParser parser =
        new NestedParser(
            new Schema.Column("value", to), TableOptions.parse(Map.of("excess_digits", "round")));
    return (in, row, out) -> {
      try {
        if (!parser.append(in[0].bytes(), in[0].offsets()[row], in[0].offsets()[row + 1], out)) {
          throw new BadValueException(ColumnNames.quote(in[0].getString(row)) + " is not JSON");
        }
      } catch (BadValueException e) {
        // What follows the first sentence is advice about a table's options.
        throw Reason.INVALID_CAST_ARGUMENT.because(
            "Cannot cast to "
                + to
                + ": "
                + e.getMessage().replaceAll("^column |\\.( [^']*|)$", ""));
      }
    };
  }

  private static final class Field {
    private final ScalarFunction.OfRow cast;
    private final Vector[] before;
    private final Vector after;

    Field(Type from, Type to, BiFunction<Type, Type, ScalarFunction.OfRow> conversion) {
      cast = conversion.apply(from, to);
      before = new Vector[] {new Vector(from)};
      after = new Vector(to);
    }

    void convert(Members members, int member, NestedBuilder built) {
      if (members.isNull(member)) {
        built.addNull();
        return;
      }
      before[0].clear();
      after.clear();
      members.appendTo(member, before[0]);
      cast.apply(before, 0, after);
      built.add(after, 0);
    }
  }
}
