package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Writes a column, or a part of a nested one, to the stored columns of its leaves. */
final class FieldWriter {
  /** A node's path in the schema, and how many nodes down to it may be absent, and may repeat. */
  record Place(List<String> path, int definition, int repetition) {
    static final Place ROOT = new Place(List.of(), 0, 0);

    Place then(SchemaElement child) {
      FieldRepetitionType kind = child.getRepetition_type();
      List<String> longer = new ArrayList<>(path);
      longer.add(child.getName());
      return new Place(
          longer,
          definition + (kind == FieldRepetitionType.REQUIRED ? 0 : 1),
          repetition + (kind == FieldRepetitionType.REPEATED ? 1 : 0));
    }
  }

  /** A file's schema and stored columns, to which each field adds its own. */
  record Layout(
      List<SchemaElement> schema,
      List<ColumnWriter> leaves,
      PageCodec codec,
      PageCodec.Compressor compressor) {}

  private final Place place;
  private final boolean required;
  private final List<FieldWriter> children = new ArrayList<>();
  private final List<ColumnWriter> leaves;
  private final Members members = new Members();
  private final Vector scalar;

  /** A table's column has ids. The key of a map is required without them. */
  FieldWriter(
      Schema.Column column, @Nullable StoredField ids, boolean isKey, Place parent, Layout file) {
    Type type = column.type();
    required = isKey || (ids != null && ids.required());
    boolean repeats = type.isNested() && type.kind() != Type.Kind.ROW;
    scalar = new Vector(type);
    SchemaElement element =
        WrittenTypes.of(column, ids)
            .setRepetition_type(
                required ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
    place = parent.then(element);
    file.schema().add(element);
    int first = file.leaves().size();
    Place inner = place;
    if (repeats) {
      SchemaElement entry =
          new SchemaElement(type.kind() == Type.Kind.MAP ? "key_value" : "list")
              .setRepetition_type(FieldRepetitionType.REPEATED)
              .setNum_children(type.fields().size());
      file.schema().add(entry);
      inner = place.then(entry);
    } else if (!type.isNested()) {
      file.leaves().add(new ColumnWriter(element, place, file.codec(), file.compressor()));
    }
    for (int index = 0; index < type.fields().size(); index++) {
      children.add(
          new FieldWriter(
              new Schema.Column(type.storedName(index), type.field(index)),
              ids == null ? null : ids.children().get(index),
              type.kind() == Type.Kind.MAP && index == 0,
              inner,
              file));
    }
    leaves = List.copyOf(file.leaves().subList(first, file.leaves().size()));
  }

  void write(Vector values, int rows) throws IOException {
    if (children.isEmpty()) {
      leaves.getFirst().write(values, rows);
      return;
    }
    for (int row = 0; row < rows; row++) {
      if (values.isNull(row)) {
        writeNull(0);
      } else {
        members.open(values, row);
        writeMembers(0);
      }
      for (ColumnWriter leaf : leaves) {
        leaf.endRow();
      }
    }
  }

  /** Writes the value that its members are open on, which starts at a repetition level. */
  private void writeMembers(int repetition) {
    if (members.size() == 0) {
      writeGap(place.definition(), repetition);
    }
    for (int member = 0; member < members.size(); member++) {
      children
          .get(member % children.size())
          .writeMember(
              members, member, member < children.size() ? repetition : place.repetition() + 1);
    }
  }

  private void writeMember(Members outer, int member, int repetition) {
    if (outer.isNull(member)) {
      writeNull(repetition);
    } else if (children.isEmpty()) {
      scalar.clear();
      outer.appendTo(member, scalar);
      leaves.getFirst().addValue(scalar, 0, repetition);
    } else {
      outer.openMember(member, members);
      writeMembers(repetition);
    }
  }

  private void writeNull(int repetition) {
    if (required) {
      throw new BadInputException(
          "The field " + String.join(".", place.path()) + " cannot be null.");
    }
    writeGap(place.definition() - 1, repetition);
  }

  private void writeGap(int definition, int repetition) {
    for (ColumnWriter leaf : leaves) {
      leaf.addGap(definition, repetition);
    }
  }
}
