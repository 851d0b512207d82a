package dev.mayfly.formats.parquet;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.parquet.Footer.Field;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Learns from footers how a scan's files store their nested columns. Each reader compares its file
 * with what was met, so two files can't disagree about a field unnoticed.
 */
public final class ShapeSurvey {
  private static final int AT_ONCE = 32;

  private final FileSource source;
  private final Map<String, NestedShape> shapes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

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

  private void add(Footer footer) {
    footer.fields().stream()
        .filter(Field::isNested)
        .forEachOrdered(column -> shapeOf(column.name()).add(column, footer));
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
}
