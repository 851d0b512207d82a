package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.parquet.Footer.Field;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a list, a map or a struct as an ARRAY, a MAP or a ROW. The fields that none of the job's
 * paths reaches are left unread, and are null.
 */
final class TypedReader extends AssemblingReader {
  /**
   * What is wanted of one part of the field.
   *
   * @param ids how a table knows it, or null if it is known by its name
   */
  record Wanted(
      Schema.Column column,
      List<JsonPath> paths,
      @Nullable StoredField ids,
      @Nullable Amendments file) {
    Wanted member(int index) {
      Type type = column.type();
      return new Wanted(
          new Schema.Column(column.name() + "." + type.storedName(index), type.field(index)),
          NestedReader.inside(paths, type.kind() == Type.Kind.ROW ? type.storedName(index) : null),
          ids == null ? null : ids.children().get(index),
          file);
    }
  }

  private final TableOptions options;
  private final Leaves readers;
  private final Function<String, BadInputException> error;
  private final TypedPart root;

  private TypedReader(
      Field field,
      Wanted wanted,
      TableOptions options,
      Leaves readers,
      Function<String, BadInputException> error) {
    this.options = options;
    this.readers = readers;
    this.error = error;
    this.root = part(field, wanted, field.isRepeated());
  }

  /** The last argument adds the file to a problem. */
  static FieldReader open(
      Field field,
      Wanted wanted,
      TableOptions options,
      Leaves readers,
      Function<String, BadInputException> error) {
    TypedReader reader = new TypedReader(field, wanted, options, readers, error);
    return reader.isFlat() ? new FlatLeavesReader(reader.leaves, reader.root) : reader;
  }

  @Override
  void appendNext(Vector out) throws IOException {
    root.appendNext(out);
  }

  /** A field that repeats is a list by itself, unless it is the element of one already. */
  private TypedPart part(Field field, Wanted wanted, boolean repeats) {
    Schema.Column column = wanted.column();
    if (!repeats && field.children().isEmpty()) {
      return leaf(field, column.type());
    } else if (column.type().equals(Type.VARCHAR) && repeats == field.isRepeated()) {
      NestedReader json = new NestedReader(field, List.of(), new NestedShape(), readers);
      leaves.addAll(json.cursors());
      return new TypedPart.Json(json);
    }
    Type.Kind stored = NestedTypes.kindOf(field, repeats);
    if (stored != column.type().kind()) {
      throw error.apply(
          "column %s is declared %s, but is stored as %s."
              .formatted(
                  column.name(),
                  column.type(),
                  stored == Type.Kind.VARCHAR ? "something that only a VARCHAR can read" : stored));
    } else if (stored == Type.Kind.ROW) {
      return struct(field, wanted);
    }
    int from = leaves.size();
    Field entry = repeats ? field : field.children().getFirst();
    List<TypedPart> members = new ArrayList<>();
    for (Field member : NestedTypes.membersOf(field, repeats)) {
      members.add(
          part(member, wanted.member(members.size()), member.repetition() > entry.repetition()));
    }
    return new TypedPart.Repeated(column, entry, members, leavesFrom(from));
  }

  private TypedPart leaf(Field field, Type type) {
    leaves.add(new LeafCursor(readers.open(field, StoredType.of(field.element()), type), false));
    return new TypedPart.Leaf(leaves.getLast());
  }

  private TypedPart struct(Field field, Wanted wanted) {
    if (options.inferred()) {
      field.children().forEach(child -> requireKnown(child.name(), wanted));
    }
    int from = leaves.size();
    List<TypedPart> members = new ArrayList<>();
    for (int index = 0; index < wanted.column().type().fields().size(); index++) {
      Wanted member = wanted.member(index);
      Field child =
          member.paths().isEmpty()
              ? null
              : find(field, wanted.column().type().storedName(index), member);
      members.add(
          child == null
              ? new TypedPart.Absent(
                  ConstantReader.of(member.file(), member.ids(), member.column().type()))
              : part(child, member, child.isRepeated()));
    }
    if (leaves.size() == from) {
      Field witness =
          leavesOf(field)
              .min(
                  Comparator.comparing((Field leaf) -> !leaf.element().isSetType())
                      .thenComparingInt(Field::repetition))
              .orElseThrow();
      leaves.add(new LeafCursor(readers.open(witness, StoredType.UNREAD, Type.BOOLEAN), false));
    }
    return new TypedPart.Struct(wanted.column(), field, members, leavesFrom(from));
  }

  private static Stream<Field> leavesOf(Field field) {
    return field.children().isEmpty()
        ? Stream.of(field)
        : field.children().stream().flatMap(TypedReader::leavesOf);
  }

  /** The type came from a sample of the files, so a field that it lacks would be lost unnoticed. */
  private void requireKnown(String name, Wanted wanted) {
    Type type = wanted.column().type();
    List<String> alike =
        IntStream.range(0, type.fields().size())
            .mapToObj(type::storedName)
            .filter(name::equalsIgnoreCase)
            .toList();
    if (!alike.contains(name)
        && Stream.concat(Stream.of(name), alike.stream())
            .anyMatch(spelling -> !NestedReader.inside(wanted.paths(), spelling).isEmpty())) {
      throw error.apply(
          "column %s has the field %s, but is %s in the files that gave the table its columns. List the table's columns, with this one as a ROW of the fields that you want, or as VARCHAR for JSON text."
              .formatted(wanted.column().name(), ColumnNames.quote(name), type));
    }
  }

  private @Nullable Field find(Field struct, String name, Wanted member) {
    StoredField ids = member.ids();
    if (ids != null) {
      int place = Footer.withIds(struct.children(), List.of(ids))[0];
      return place == ColumnNames.MISSING ? null : struct.children().get(place);
    }
    List<Field> found =
        struct.children().stream().filter(child -> child.name().equalsIgnoreCase(name)).toList();
    if (found.size() > 1) {
      throw error.apply(
          "has more than one field named %s. Declare its struct VARCHAR, to read it as JSON."
              .formatted(member.column().name()));
    } else if (found.isEmpty() && !options.inferred() && !options.missingColumnsAreNull()) {
      throw error.apply(
          "has no field %s among %s. To read it as null, set the table option missing_columns = 'null'."
              .formatted(
                  member.column().name(),
                  ColumnNames.show(struct.children().stream().map(Field::name).toList())));
    }
    return found.isEmpty() ? null : found.getFirst();
  }
}
