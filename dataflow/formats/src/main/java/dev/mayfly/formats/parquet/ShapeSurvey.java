package dev.mayfly.formats.parquet;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.parquet.Footer.Field;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Reads footers until it has met every field that a scan's JSON paths can reach. Each reader
 * compares its file with what was met, so two files can't disagree about a field unnoticed.
 */
public final class ShapeSurvey {
  private static final int AT_ONCE = 32;

  /** Footers that are read before it asks whether it needs more. */
  private static final int ROUND = 4 * AT_ONCE;

  private final FileSource source;
  private final Map<String, NestedShape> shapes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** By column, the paths that may reach a field that no footer has shown. */
  private final Map<String, List<JsonPath>> unmet = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * Starts to look for some columns.
   *
   * @param paths for each, as {@link dev.mayfly.formats.TableFormat#jsonPaths} has them, or none if
   *     the job may look anywhere
   */
  public ShapeSurvey(Map<String, List<JsonPath>> paths, FileSource source) {
    this.source = source;
    paths.forEach(
        (column, given) -> {
          shapes.put(column.strip(), new NestedShape());
          unmet.put(column.strip(), new ArrayList<>(NestedShape.lookedAt(given)));
        });
  }

  /** Reads a sample of the files, and then as many of the others as the paths need. */
  public void readEnough(List<InputFile> files) {
    List<InputFile> sample = StoredColumns.sample(files);
    read(sample);
    Set<InputFile> done = Set.copyOf(sample);
    List<InputFile> rest = files.stream().filter(file -> !done.contains(file)).toList();
    for (int from = 0; from < rest.size() && isOpen(); from += ROUND) {
      read(rest.subList(from, Math.min(rest.size(), from + ROUND)));
    }
  }

  private boolean isOpen() {
    return unmet.values().stream().anyMatch(paths -> !paths.isEmpty());
  }

  /** Reads all of these. The names in earlier files count. */
  public void read(List<InputFile> files) {
    files.stream()
        .gather(Gatherers.mapConcurrent(AT_ONCE, this::footerIfSound))
        .flatMap(Optional::stream)
        .forEachOrdered(footer -> footer.fields().forEach(column -> add(column, footer)));
  }

  /** What the footers have shown of a column. */
  public NestedShape shapeOf(String column) {
    return shapes.getOrDefault(column.strip(), new NestedShape());
  }

  private Optional<Footer> footerIfSound(InputFile file) {
    try {
      return Optional.of(StoredColumns.footer(file, source));
    } catch (BadInputException e) {
      // A scan that needs the file will refuse it.
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void add(Field column, Footer footer) {
    List<JsonPath> paths = unmet.get(column.name().strip());
    if (paths != null && column.isNested()) {
      shapeOf(column.name()).add(column);
      paths.removeIf(path -> endsAtAValue(List.of(path), column, footer));
    } else if (paths != null && isText(column) && StoredColumns.mayHaveValues(column, footer)) {
      paths.clear();
    }
  }

  /** Whether one path, which is all of the list, leads to no field that this file may lack. */
  private static boolean endsAtAValue(List<JsonPath> given, Field field, Footer footer) {
    List<JsonPath> path = field.isRepeated() ? NestedReader.inside(given, null) : given;
    List<JsonPath.Step> steps = path.getFirst().steps();
    Field entry = field.mapEntry();
    Field inner = entry == null ? field.listElement() : entry.children().getLast();
    if (field.isVariant()) {
      return true;
    } else if (field.children().isEmpty()) {
      // Writers give a field of only nulls any type.
      return (steps.isEmpty() || isText(field)) && StoredColumns.mayHaveValues(field, footer);
    } else if (inner != null) {
      boolean bare = entry == null && inner.isRepeated();
      return endsAtAValue(bare ? path : NestedReader.inside(path, null), inner, footer);
    }
    if (steps.isEmpty()) {
      return false;
    }
    String key = steps.getFirst().key();
    Field exact = field.child(key);
    return (exact == null ? field.children() : List.of(exact))
        .stream()
            .filter(child -> child.name().equalsIgnoreCase(key))
            .anyMatch(child -> endsAtAValue(NestedReader.inside(path, null), child, footer));
  }

  private static boolean isText(Field leaf) {
    return StoredType.of(leaf.element()).meaning().natural.equals("VARCHAR");
  }
}
