package dev.mayfly.client.input;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.Parallel;
import dev.mayfly.formats.FolderColumns;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.listing.FileRuns;
import dev.mayfly.formats.parquet.NestedTypes;
import dev.mayfly.formats.parquet.StoredColumns;
import dev.mayfly.formats.parquet.StoredColumns.Column;
import dev.mayfly.manifest.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the columns of a table that lists none: those of its outputs' manifests and of its Parquet
 * files' footers, and then its {@code key=value} folders. A file that was not looked at is still
 * checked against them when it is read.
 */
final class TableColumns {
  /** The columns that one manifest or footer gives. */
  private record Source(String name, List<Column> columns) {}

  private record Known(Column column, String source) {}

  private final Map<String, Known> byName = new LinkedHashMap<>();

  private TableColumns() {}

  /** Returns nothing if a file at the location does not state its columns' types. */
  static Optional<Schema> at(StoreCatalog catalog, String location, Map<String, String> given)
      throws IOException {
    TableOptions options = TableOptions.parse(given);
    StoreCatalog.Table found = catalog.outline(location, options.hiddenFiles());
    List<InputFile> entries = TableFiles.of(found.files(), options).files();
    if (entries.stream()
        .anyMatch(file -> FileKind.of(file, options).syntax() != FileKind.Syntax.PARQUET)) {
      return Optional.empty();
    }
    // The sample must spread over the table, and each run is as long as a page or a folder.
    Set<InputFile> sampled = Set.copyOf(StoredColumns.sample(entries));
    List<InputFile> plain =
        FileRuns.spellOut(entries, sampled::contains, catalog.lister()).stream()
            .filter(file -> file.run() == null)
            .toList();
    List<Source> sources = new ArrayList<>(footers(plain, catalog, _ -> false));
    List<String> folders =
        new ArrayList<>(entries.stream().map(InputFile::folder).distinct().toList());
    for (Manifest manifest : found.versions()) {
      sources.add(source(manifest));
      folders.add(manifest.path());
    }
    if (sources.isEmpty() || sources.stream().anyMatch(source -> source.columns().isEmpty())) {
      return Optional.empty();
    }
    Set<String> disputed = withSeveralTypes(sources);
    if (!disputed.isEmpty()) {
      Collections.copy(sources, footers(plain, catalog, name -> disputed.contains(key(name))));
    }
    TableColumns table = new TableColumns();
    sources.forEach(table::add);
    table.findValues(plain, catalog);
    table.addFolders(location, folders);
    return Optional.of(
        new Schema(
            table.byName.values().stream()
                .map(known -> new Schema.Column(known.column().name(), known.column().type()))
                .toList()));
  }

  private static List<Source> footers(
      List<InputFile> files, StoreCatalog catalog, Predicate<String> disputed) throws IOException {
    return Parallel.map(
        StoredColumns.sample(files),
        Parallel.TRANSFERS,
        file -> new Source(file.key(), StoredColumns.of(file, catalog::read, disputed)));
  }

  /** A file with no statistics may give such a column a type, though it has only nulls there. */
  private static Set<String> withSeveralTypes(List<Source> sources) {
    Map<String, Set<Type>> types =
        sources.stream()
            .flatMap(source -> source.columns().stream())
            .filter(Column::hasValues)
            .collect(groupingBy(column -> key(column.name()), mapping(Column::type, toSet())));
    types.values().removeIf(each -> each.size() == 1);
    return types.keySet();
  }

  private static Source source(Manifest manifest) {
    boolean hasValues = manifest.rows() > 0;
    return new Source(
        "'" + manifest.path() + "'",
        manifest.columns().stream()
            .map(column -> new Column(column.name(), Type.parse(column.type()), hasValues))
            .toList());
  }

  private void add(Source source) {
    if (!byName.isEmpty()
        && source.columns().stream().noneMatch(column -> byName.containsKey(key(column.name())))) {
      throw new BadInputException(
          "%s has no column in common with %s; leave one out with a glob in the location"
              .formatted(source.name(), byName.values().iterator().next().source()));
    }
    merge(source, TableColumns::widen);
  }

  private void merge(Source source, BinaryOperator<Known> join) {
    Set<String> seen = new HashSet<>();
    for (Column column : source.columns()) {
      // A scan refuses a name that a file repeats, but only if the query uses it.
      if (seen.add(key(column.name()))) {
        byName.merge(key(column.name()), new Known(column, source.name()), join);
      }
    }
  }

  /**
   * Reads further footers, those of the largest files first, for the columns that have had no
   * value. A wrong fallback on text is refused when it is read, so one round is enough for that.
   */
  private void findValues(List<InputFile> all, StoreCatalog catalog) throws IOException {
    List<InputFile> files = new ArrayList<>(all);
    files.removeAll(StoredColumns.sample(all));
    files.sort(Comparator.comparingLong(InputFile::size).reversed());
    for (int from = 0; from < files.size(); from += Parallel.TRANSFERS) {
      List<Column> open =
          byName.values().stream().map(Known::column).filter(each -> !each.hasValues()).toList();
      if (open.isEmpty()
          || (from > 0 && open.stream().allMatch(each -> each.type().equals(Type.VARCHAR)))) {
        return;
      }
      Set<String> keys = open.stream().map(each -> key(each.name())).collect(toSet());
      List<InputFile> next = files.subList(from, Math.min(files.size(), from + Parallel.TRANSFERS));
      Parallel.map(next, Parallel.TRANSFERS, file -> soundColumns(file, keys, catalog))
          .forEach(source -> merge(source, TableColumns::widenIfAlike));
    }
  }

  private static Source soundColumns(InputFile file, Set<String> keys, StoreCatalog catalog)
      throws IOException {
    Predicate<String> wanted = name -> keys.contains(key(name));
    try {
      List<Column> columns = StoredColumns.of(file, catalog::read, wanted);
      return new Source(
          file.key(), columns.stream().filter(column -> wanted.test(column.name())).toList());
    } catch (BadInputException e) {
      // A scan that needs the file will refuse it.
      return new Source(file.key(), List.of());
    }
  }

  /** The query may not use the column. If it does, its scan refuses the file that differs. */
  private static Known widenIfAlike(Known first, Known second) {
    try {
      return widen(first, second);
    } catch (BadInputException e) {
      return first;
    }
  }

  private static Known widen(Known first, Known second) {
    Column one = first.column();
    Column other = second.column();
    if (!one.hasValues() || !other.hasValues()) {
      return other.hasValues() ? second : first;
    }
    try {
      return new Known(
          new Column(one.name(), commonType(one.type(), other.type()), true), first.source());
    } catch (IllegalArgumentException e) {
      throw new BadInputException(
          "the column %s is %s in %s, but %s in %s; list the table's columns, or leave one out with a glob in the location"
              .formatted(one.name(), one.type(), first.source(), other.type(), second.source()),
          e);
    }
  }

  private static Type commonType(Type one, Type other) {
    return Stream.of(one, other).allMatch(type -> type.isNested() || type.equals(Type.VARCHAR))
        ? NestedTypes.common(one, other)
        : Exprs.commonType(one, other);
  }

  /**
   * A folder that the location spells out, outside any braces, is the same for every row, and gives
   * no column.
   */
  private void addFolders(String location, List<String> folders) {
    List<Map.Entry<String, String>> spelled = FolderColumns.pairs(withoutBraces(location));
    List<Map.Entry<String, String>> pairs =
        folders.stream().flatMap(folder -> FolderColumns.pairs(folder).stream()).toList();
    Map<String, List<String>> values =
        pairs.stream()
            .collect(
                groupingBy(pair -> key(pair.getKey()), mapping(Map.Entry::getValue, toList())));
    for (Map.Entry<String, String> pair : pairs) {
      if (!spelled.contains(pair)) {
        byName.computeIfAbsent(
            key(pair.getKey()),
            key ->
                new Known(
                    new Column(pair.getKey(), typeOf(values.getOrDefault(key, List.of())), true),
                    "a folder"));
      }
    }
  }

  private static String withoutBraces(String location) {
    String simpler = location.replaceAll("\\{[^{}]*}", "*");
    return simpler.equals(location) ? location : withoutBraces(simpler);
  }

  /** A number with a zero in front stays text, since it may be a code such as 01234. */
  private static Type typeOf(List<String> texts) {
    List<String> values =
        texts.stream().filter(text -> !FolderColumns.isBlank(text)).distinct().toList();
    if (!values.isEmpty() && values.stream().allMatch(text -> text.matches("0|-?[1-9]\\d{0,17}"))) {
      return Type.BIGINT;
    }
    return !values.isEmpty()
            && values.stream().allMatch(text -> text.matches("\\d{4}-\\d\\d-\\d\\d"))
        ? Type.DATE
        : Type.VARCHAR;
  }

  private static String key(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
