package dev.mayfly.formats.parquet;

import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.Amendments.Mapped;
import dev.mayfly.formats.parquet.Footer.Field;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives field ids to a file that a table has adopted, and that was written without them. */
final class NameMapping {
  /** No table has this id. */
  private static final Mapped UNMAPPED = new Mapped(-1, Map.of());

  private NameMapping() {}

  static void apply(@Nullable Amendments file, Footer footer) {
    if (file != null && file.names() != null) {
      for (Field field : footer.fields()) {
        apply(file, field, find(file.names(), field.name(), footer.fields()), field.isRepeated());
      }
    }
  }

  /** After {@code a} is dropped and {@code b} renamed to it, both names stand for one field. */
  private static Mapped find(Map<String, Mapped> names, String name, List<Field> siblings) {
    Mapped own = named(names, name, siblings);
    boolean givesWay =
        own.reused()
            && siblings.stream()
                .map(other -> named(names, other.name(), siblings))
                .anyMatch(other -> other.id() == own.id() && !other.reused());
    return givesWay ? UNMAPPED : own;
  }

  /**
   * Hive lowers the case of a table's names and not of its files', so an exact name only goes
   * first.
   */
  private static Mapped named(Map<String, Mapped> names, String name, List<Field> siblings) {
    Mapped exact = names.get(name);
    if (exact != null) {
      return exact;
    }
    List<Mapped> alike =
        names.entrySet().stream()
            .filter(each -> each.getKey().equalsIgnoreCase(name))
            .map(Map.Entry::getValue)
            .filter(
                each -> siblings.stream().noneMatch(other -> each.equals(names.get(other.name()))))
            .distinct()
            .toList();
    return alike.size() == 1 ? alike.getFirst() : UNMAPPED;
  }

  private static void apply(Amendments file, Field field, Mapped mapped, boolean repeats) {
    if (!field.element().isSetField_id()) {
      field
          .element()
          .setField_id(file.partition().containsKey(mapped.id()) ? UNMAPPED.id() : mapped.id());
    }
    List<Field> members = NestedTypes.membersOf(field, repeats);
    for (int index = 0; index < members.size(); index++) {
      Field member = members.get(index);
      String role =
          switch (NestedTypes.kindOf(field, repeats)) {
            case ARRAY -> "element";
            case MAP -> index == 0 ? "key" : "value";
            default -> null;
          };
      int entries = field.repetition() + (role == null || repeats ? 0 : 1);
      apply(
          file,
          member,
          find(mapped.members(), role == null ? member.name() : role, members),
          member.repetition() > entries);
    }
  }
}
