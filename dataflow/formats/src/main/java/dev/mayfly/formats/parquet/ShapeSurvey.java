package dev.mayfly.formats.parquet;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.parquet.Footer.Field;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Learns from footers how a scan's files store their nested columns. Each reader compares its file
 * with what was met, so two files can't disagree about a field unnoticed.
 */
public final class ShapeSurvey {
  private static final int AT_ONCE = 32;

  private final FileSource source;
  private final Map<String, NestedShape> shapes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * By a column's schema, the files in which some of its leaves have not been counted, since the
   * footer does not say whether they hold any value.
   */
  private final Map<Field, List<InputFile>> unsure = new LinkedHashMap<>();

  private record Surveyed(InputFile file, Footer footer) {}

  public ShapeSurvey(Collection<String> columns, FileSource source) {
    this.source = source;
    columns.forEach(column -> shapes.put(column.strip(), new NestedShape()));
  }

  /** Reads all of these. The names in earlier files count. */
  public void read(List<InputFile> files) {
    files.stream()
        .gather(Gatherers.mapConcurrent(AT_ONCE, this::footerIfSound))
        .flatMap(Optional::stream)
        .forEachOrdered(this::add);
  }

  private void add(Surveyed met) {
    for (Field column : met.footer().fields()) {
      if (column.isNested() && shapes.containsKey(column.name().strip())) {
        List<Field> doubted = new ArrayList<>();
        ownShape(column.name()).add(column, leaf -> counts(leaf, met.footer(), doubted));
        if (!doubted.isEmpty()) {
          unsure.computeIfAbsent(column, _ -> new ArrayList<>()).add(met.file());
        }
      }
    }
  }

  private static boolean counts(Field leaf, Footer footer, List<Field> doubted) {
    boolean possible = StoredValues.arePossible(leaf, footer);
    if (possible && NestedShape.mayRespell(leaf) && !StoredValues.areCertain(leaf, footer)) {
      doubted.add(leaf);
      return false;
    }
    return possible;
  }

  /**
   * What the surveys of a table have shown of a column, with this one's names. It reads the pages
   * of a leaf that may have only nulls if, and only if, that decides how other files are read.
   */
  public NestedShape shapeOf(String column, List<ShapeSurvey> ofTable) {
    Supplier<NestedShape> joined =
        () ->
            NestedShape.of(
                Stream.concat(Stream.of(this), ofTable.stream())
                    .map(each -> each.ownShape(column))
                    .toList());
    ofTable.forEach(each -> each.settle(column, joined));
    return joined.get();
  }

  private void settle(String name, Supplier<NestedShape> joined) {
    unsure.forEach(
        (column, files) -> {
          if (column.name().strip().equalsIgnoreCase(name.strip())) {
            settle(column, files, joined);
          }
        });
  }

  private void settle(Field column, List<InputFile> files, Supplier<NestedShape> joined) {
    // The first file mostly settles it.
    for (int from = 0, to = 1; from < files.size(); from = to, to += AT_ONCE) {
      List<Field> disputed = joined.get().respelling(column).toList();
      if (disputed.isEmpty()) {
        return;
      }
      Set<Field> proven =
          files.subList(from, Math.min(to, files.size())).stream()
              .gather(Gatherers.mapConcurrent(AT_ONCE, file -> withValues(disputed, file)))
              .flatMap(List::stream)
              .collect(Collectors.toSet());
      ownShape(column.name()).add(column, proven::contains);
    }
  }

  private List<Field> withValues(List<Field> leaves, InputFile file) {
    return footerIfSound(file).stream()
        .flatMap(
            met ->
                leaves.stream()
                    .filter(leaf -> StoredValues.exist(leaf, met.footer(), file, source)))
        .toList();
  }

  private NestedShape ownShape(String column) {
    return shapes.getOrDefault(column.strip(), new NestedShape());
  }

  private Optional<Surveyed> footerIfSound(InputFile file) {
    try {
      return Optional.of(new Surveyed(file, StoredColumns.footer(file, source)));
    } catch (BadInputException e) {
      // A scan that needs the file will refuse it.
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
