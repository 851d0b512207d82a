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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names and types that a table's files usually give the fields of one nested column. JSON text
 * would otherwise differ between files that hold the same values. Only planning changes it.
 */
public final class NestedShape implements Serializable {
  private static final long serialVersionUID = 1;

  /** The fields of a struct whose names differ only in letter case. */
  private static final class Spellings implements Serializable {
    private static final long serialVersionUID = 1;

    /** Those of the first struct that had any. */
    private final String[] usual;

    /** Those of any struct, also in files that the scan does not read. */
    private final TreeMap<String, NestedShape> shapes = new TreeMap<>();

    /** Those that some struct has side by side, and that are so known to be other fields. */
    private final TreeSet<String> distinct = new TreeSet<>();

    Spellings(String... usual) {
      this.usual = usual;
    }

    NestedShape own(String name) {
      return shapes.computeIfAbsent(name, _ -> new NestedShape());
    }

    boolean areApart(String one, String other) {
      return !one.equals(other) && distinct.contains(one) && distinct.contains(other);
    }
  }

  /** By their names in lower case. Lists and maps add no level. */
  private final TreeMap<String, Spellings> members = new TreeMap<>();

  // What its numbers and its times are read as. A field may be either in some files, and text in
  // others.
  private @Nullable Type number;
  private @Nullable Type time;

  /** Whether it has no name and no type that could change how a file's values are spelled. */
  public boolean isPlain() {
    return members.isEmpty() && number == null && time == null;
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
    other.members.forEach(
        (key, theirs) -> {
          Spellings mine = members.computeIfAbsent(key, _ -> new Spellings(theirs.usual));
          mine.distinct.addAll(theirs.distinct);
          theirs.shapes.forEach((name, shape) -> mine.own(name).add(shape));
        });
  }

  private void add(Type stored) {
    if (stored.isNumeric() && (number == null || isWhole(stored))) {
      number = stored;
    } else if (isTime(stored) && (time == null || stored.equals(Type.TIMESTAMP))) {
      time = stored;
    }
  }

  /** Adds a field's names, and the types of those of its leaves that count. */
  void add(Field field, Predicate<Field> counts) {
    Field inner = contentOf(field);
    if (field.children().isEmpty()) {
      if (counts.test(field)) {
        add(typeOf(field));
      }
    } else if (inner != null) {
      add(inner, counts);
    } else if (!field.isVariant()) {
      Map<String, List<String>> alike =
          field.children().stream().map(Field::name).collect(groupingBy(NestedShape::key));
      for (Field child : field.children()) {
        List<String> own = alike.getOrDefault(key(child.name()), List.of());
        Spellings spellings =
            members.computeIfAbsent(
                key(child.name()), _ -> new Spellings(own.toArray(String[]::new)));
        if (own.size() > 1) {
          spellings.distinct.add(child.name());
        }
        spellings.own(child.name()).add(child, counts);
      }
    }
  }

  /** Whether a leaf has a type that can change how those of other files are spelled. */
  static boolean mayRespell(Field leaf) {
    return isWhole(typeOf(leaf)) || typeOf(leaf).equals(Type.TIMESTAMP);
  }

  /** The leaves of a field that would respell values that it has met, if their types counted. */
  Stream<Field> respelling(Field field) {
    Field inner = contentOf(field);
    if (field.children().isEmpty()) {
      Type own = typeOf(field);
      boolean differs = isWhole(own) ? number != null && !isWhole(number) : Type.DATE.equals(time);
      return mayRespell(field) && differs ? Stream.of(field) : Stream.empty();
    } else if (inner != null) {
      return respelling(inner);
    }
    return field.isVariant()
        ? Stream.empty()
        : field.children().stream().flatMap(child -> member(child.name()).respelling(child));
  }

  private static Type typeOf(Field leaf) {
    return leaf.element().isSetType() ? StoredType.of(leaf.element()).widest() : Type.VARCHAR;
  }

  /** The element of a list, or the value of a map. */
  private static @Nullable Field contentOf(Field field) {
    Field entry = field.mapEntry();
    return entry == null ? field.listElement() : entry.children().getLast();
  }

  private static String key(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  private Spellings spellingsOf(String name) {
    return members.getOrDefault(key(name), new Spellings());
  }

  /** The shape of a field of this struct, with that of each spelling that may mean the same. */
  NestedShape member(String name) {
    Spellings spellings = spellingsOf(name);
    return of(
        spellings.shapes.entrySet().stream()
            .filter(each -> !spellings.areApart(name, each.getKey()))
            .map(Map.Entry::getValue)
            .toList());
  }

  /**
   * Says which field some paths would miss in one file or another, if a file spells it in another
   * letter case and they don't name both.
   */
  Optional<String> missedBy(List<JsonPath> given, Field field) {
    List<JsonPath> paths = field.isRepeated() ? NestedReader.inside(given, null) : given;
    Field inner = contentOf(field);
    if (paths.isEmpty() || field.isVariant()) {
      return Optional.empty();
    } else if (inner != null) {
      boolean bare = field.mapEntry() == null && inner.isRepeated();
      return missedBy(bare ? paths : NestedReader.inside(paths, null), inner);
    }
    return field.children().stream()
        .flatMap(child -> missedBy(paths, field, child).stream())
        .findFirst();
  }

  private Optional<String> missedBy(List<JsonPath> paths, Field struct, Field child) {
    List<JsonPath> rest = NestedReader.inside(paths, child.name());
    boolean whole = paths.stream().anyMatch(path -> path.steps().isEmpty());
    Spellings spellings = spellingsOf(child.name());
    List<String> usual = List.of(spellings.usual);
    for (String other : spellings.shapes.keySet()) {
      boolean named = !NestedReader.inside(paths, other).isEmpty();
      boolean unusual = !usual.contains(child.name()) && other.equals(usual.getFirst());
      boolean apart = struct.child(other) != null || spellings.areApart(other, child.name());
      // The files with the usual spelling can't know of this one, so it answers for them too.
      if (!apart && (rest.isEmpty() ? named : unusual && (whole || !named))) {
        return Optional.of(
            "has the field %s, which other files of the table spell %s. A JSON path matches only one. Use the column only through paths that name both, as in coalesce(c->>%1$s, c->>%2$s), or read the files as separate tables."
                .formatted(ColumnNames.quote(child.name()), ColumnNames.quote(other)));
      }
    }
    return member(child.name()).missedBy(rest, child);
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
