package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.formats.parquet.Footer.Field;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The types of nested fields, for a table that lists no columns. */
public final class NestedTypes {
  private NestedTypes() {}

  /**
   * The kind of a field that is no plain leaf, or VARCHAR if only JSON text can stand for it.
   *
   * @param repeats whether it is a list by itself
   */
  static Type.Kind kindOf(Field field, boolean repeats) {
    if (repeats || field.listElement() != null) {
      return Type.Kind.ARRAY;
    } else if (field.mapEntry() != null) {
      return Type.Kind.MAP;
    }
    return field.isVariant() || field.element().isSetLogicalType()
        ? Type.Kind.VARCHAR
        : Type.Kind.ROW;
  }

  /** Its element, its key and value, or its fields. */
  static List<Field> membersOf(Field field, boolean repeats) {
    Field element = repeats ? field : field.listElement();
    return element != null
        ? List.of(element)
        : Objects.requireNonNullElse(field.mapEntry(), field).children();
  }

  /**
   * It is VARCHAR, for JSON text, if the field holds documents, or if no other type can hold it.
   */
  static Type of(Field field) {
    try {
      return of(field, field.isRepeated());
    } catch (IllegalArgumentException e) {
      return Type.VARCHAR;
    }
  }

  private static Type of(Field field, boolean repeats) {
    if (!repeats && field.children().isEmpty() && !field.isJson()) {
      return StoredColumns.type(field.element());
    }
    Type.Kind kind = kindOf(field, repeats);
    int repetition = field.repetition() + (repeats || kind == Type.Kind.ROW ? 0 : 1);
    List<Schema.Column> members =
        membersOf(field, repeats).stream()
            .map(
                member ->
                    new Schema.Column(member.name(), of(member, member.repetition() > repetition)))
            .toList();
    if (kind == Type.Kind.VARCHAR || field.isJson() || field.child("") != null) {
      throw new IllegalArgumentException(field.name() + " has no type");
    }
    return switch (kind) {
      case ARRAY -> Type.array(members.getFirst().type());
      case MAP -> Type.map(members.getFirst().type(), members.getLast().type());
      default -> Type.row(members);
    };
  }

  /**
   * The type of a column that is nested in at least one of two files. A ROW has the fields of both.
   * If they disagree about a field's kind or letter case, it is VARCHAR, for JSON text.
   */
  public static Type common(Type one, Type other) {
    try {
      return merge(one, other);
    } catch (IllegalArgumentException e) {
      return Type.VARCHAR;
    }
  }

  private static Type merge(Type one, Type other) {
    if ((one.kind() != other.kind() && !(one.isIntegral() && other.isIntegral()))
        || one.scale() != other.scale()) {
      throw new IllegalArgumentException("Cannot mix " + one + " with " + other);
    } else if (!one.isNested() || one.equals(other)) {
      return Exprs.commonType(one, other);
    }
    Map<String, Type> fields = new LinkedHashMap<>();
    for (Type type : List.of(one, other)) {
      for (int index = 0; index < type.fields().size(); index++) {
        fields.merge(type.storedName(index), type.field(index), NestedTypes::merge);
      }
    }
    return new Type(
        one.kind(),
        0,
        0,
        fields.entrySet().stream()
            .map(field -> new Schema.Column(field.getKey(), field.getValue()))
            .toList());
  }
}
