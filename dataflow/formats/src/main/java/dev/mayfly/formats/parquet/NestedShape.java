package dev.mayfly.formats.parquet;

import static java.util.stream.Collectors.groupingBy;

import dev.mayfly.api.data.Type;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.parquet.Footer.Field;
import java.io.Serializable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names and types that a table's files usually give the fields of one nested column. JSON text
 * would otherwise differ between files that hold the same values. Only planning changes it.
 */
public final class NestedShape implements Serializable {
  private static final long serialVersionUID = 1;

  /** The fields by their names in lower case. Lists and maps add no level. */
  private final TreeMap<String, NestedShape> members = new TreeMap<>();

  /** How the first struct that had this field spelled it, which may be in several ways. */
  private final String[] names;

  /** How any struct has spelled it, also in files that the scan does not read. */
  private final TreeSet<String> spellings = new TreeSet<>();

  /** The spellings that some struct has side by side, and that are so known to be other fields. */
  private final TreeSet<String> distinct = new TreeSet<>();

  // What its numbers and its times are read as. A field may be either in some files, and text in
  // others.
  private @Nullable Type number;
  private @Nullable Type time;

  /** A shape that knows no field. */
  public NestedShape() {
    this(new String[0]);
  }

  private NestedShape(String[] names) {
    this.names = names;
  }

  /** Joins shapes of one column. The first names count. */
  public static NestedShape of(List<NestedShape> shapes) {
    NestedShape joined = new NestedShape();
    shapes.forEach(joined::add);
    return joined;
  }

  /** Where JSON functions look, given a column's paths as a table's format has them. */
  static List<JsonPath> lookedAt(List<JsonPath> paths) {
    return paths.isEmpty()
        ? NestedReader.EVERYTHING
        : paths.stream().filter(path -> !path.steps().isEmpty()).toList();
  }

  private void add(NestedShape other) {
    Stream.of(other.number, other.time).filter(Objects::nonNull).forEach(this::add);
    spellings.addAll(other.spellings);
    distinct.addAll(other.distinct);
    other.members.forEach(
        (key, member) ->
            members.computeIfAbsent(key, _ -> new NestedShape(member.names)).add(member));
  }

  private void add(Type stored) {
    if (stored.isNumeric() && (number == null || isWhole(stored))) {
      number = stored;
    } else if (isTime(stored) && (time == null || stored.equals(Type.TIMESTAMP))) {
      time = stored;
    }
  }

  void add(Field field) {
    Field element = field.listElement();
    Field entry = field.mapEntry();
    if (field.children().isEmpty()) {
      add(StoredType.of(field.element()).widest());
    } else if (entry != null) {
      add(entry.children().getLast());
    } else if (element != null) {
      add(element);
    } else if (!field.isVariant()) {
      Map<String, List<String>> alike =
          field.children().stream().map(Field::name).collect(groupingBy(NestedShape::key));
      for (Field child : field.children()) {
        List<String> own = alike.getOrDefault(key(child.name()), List.of());
        NestedShape member =
            members.computeIfAbsent(
                key(child.name()), _ -> new NestedShape(own.toArray(String[]::new)));
        member.spellings.add(child.name());
        if (own.size() > 1) {
          member.distinct.add(child.name());
        }
        member.add(child);
      }
    }
  }

  private static String key(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  /** The shape of a field of this struct. */
  NestedShape member(String name) {
    return members.getOrDefault(key(name), new NestedShape());
  }

  /**
   * Says which field some paths would miss in one file or another, if a file spells it in another
   * letter case and they don't name both.
   */
  Optional<String> missedBy(List<JsonPath> given, Field field) {
    List<JsonPath> paths = field.isRepeated() ? NestedReader.inside(given, null) : given;
    Field entry = field.mapEntry();
    Field inner = entry == null ? field.listElement() : entry.children().getLast();
    if (paths.isEmpty() || field.isVariant()) {
      return Optional.empty();
    } else if (inner != null) {
      boolean bare = entry == null && inner.isRepeated();
      return missedBy(bare ? paths : NestedReader.inside(paths, null), inner);
    }
    return field.children().stream()
        .flatMap(child -> member(child.name()).missedBy(paths, field, child).stream())
        .findFirst();
  }

  private Optional<String> missedBy(List<JsonPath> paths, Field struct, Field child) {
    List<JsonPath> rest = NestedReader.inside(paths, child.name());
    boolean whole = paths.stream().anyMatch(path -> path.steps().isEmpty());
    for (String other : spellings) {
      boolean named = !NestedReader.inside(paths, other).isEmpty();
      boolean unusual = !List.of(names).contains(child.name()) && other.equals(names[0]);
      boolean apart =
          struct.child(other) != null
              || (distinct.contains(other) && distinct.contains(child.name()));
      // The files with the usual spelling can't know of this one, so it answers for them too.
      if (!apart && (rest.isEmpty() ? named : unusual && (whole || !named))) {
        return Optional.of(
            "has the field %s, which other files of the table spell %s. A JSON path matches only one. Use the column only through paths that name both, as in coalesce(c->>%1$s, c->>%2$s), or read the files as separate tables."
                .formatted(ColumnNames.quote(child.name()), ColumnNames.quote(other)));
      }
    }
    return missedBy(rest, child);
  }

  /** The type to read a leaf as, given the one that holds all of its values in one file. */
  Type typeFor(Type own) {
    if (number != null && isWhole(own) && !isWhole(number)) {
      return Type.decimal(Type.MAX_PRECISION, 1);
    }
    return time != null && isTime(own) ? time : own;
  }

  /** Whether a leaf of this type must write its whole numbers as the table's integers are. */
  boolean dropsPoints(Type own) {
    return number != null && isWhole(number) && own.isNumeric() && !isWhole(own);
  }

  private static boolean isTime(Type type) {
    return type.equals(Type.DATE) || type.equals(Type.TIMESTAMP);
  }

  private static boolean isWhole(Type type) {
    return type.isExact() && type.scale() == 0;
  }
}
