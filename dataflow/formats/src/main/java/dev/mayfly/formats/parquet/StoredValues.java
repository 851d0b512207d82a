package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.RangeStream;
import dev.mayfly.formats.parquet.Footer.Field;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;

/**
 * Tells whether a leaf of a file holds anything but nulls. If it does not, its type is whatever its
 * writer fell back on, and must not change how other files are read.
 */
final class StoredValues {
  /** Holds a usual first page. */
  private static final int FIRST_READ = 1 << 20;

  private StoredValues() {}

  /** False if the footer shows that it has only nulls. */
  static boolean arePossible(Field leaf, Footer footer) {
    return possibleGroups(leaf, footer).findAny().isPresent();
  }

  /** Whether the footer shows that it has a value. Writers count the nulls of lists differently. */
  static boolean areCertain(Field leaf, Footer footer) {
    return possibleGroups(leaf, footer).anyMatch(group -> namesAValue(leaf, group));
  }

  /** Whether it has a value. If the footer can't say, this reads its pages up to the first one. */
  static boolean exist(Field leaf, Footer footer, InputFile file, FileSource source) {
    return areCertain(leaf, footer)
        || possibleGroups(leaf, footer).anyMatch(group -> exist(leaf, footer, group, file, source));
  }

  private static Stream<RowGroup> possibleGroups(Field leaf, Footer footer) {
    if (!leaf.element().isSetType()
        || StoredType.of(leaf.element()).meaning() == StoredType.Meaning.ALWAYS_NULL) {
      return Stream.empty();
    }
    return footer.rowGroups().stream()
        .filter(group -> group.getNum_rows() > 0)
        .filter(
            group -> {
              var chunk = group.getColumns().get(leaf.chunk()).getMeta_data();
              return chunk == null || !StoredBounds.saysOnlyNulls(leaf, chunk);
            });
  }

  private static boolean namesAValue(Field leaf, RowGroup group) {
    var chunk = group.getColumns().get(leaf.chunk()).getMeta_data();
    Statistics statistics = chunk == null ? null : chunk.getStatistics();
    return statistics != null && (statistics.isSetMax_value() || statistics.isSetMax());
  }

  private static boolean exist(
      Field leaf, Footer footer, RowGroup group, InputFile file, FileSource source) {
    StoredType stored = StoredType.of(leaf.element());
    Column column = new Column(leaf.name(), stored.widest());
    Conversion conversion =
        new Conversion(leaf.element(), stored, column, TableOptions.DEFAULT, footer.keys());
    ColumnReader reader = new ColumnReader(leaf, column, conversion, new PageBuffers());
    try {
      Pages pages = reader.locate(group);
      long start = pages.body().start();
      long firstEnd = start + Math.min(pages.bytes(), FIRST_READ);
      try (RangeStream bytes = new RangeStream(source, file, start, firstEnd)) {
        reader.start(group, pages, bytes);
        return meetsAValue(reader);
      }
    } catch (UncheckedIOException storageFault) {
      throw storageFault;
    } catch (IOException | RuntimeException undecodable) {
      // A scan that needs these pages will refuse them by name.
      return true;
    }
  }

  private static boolean meetsAValue(ColumnReader reader) throws IOException {
    Vector entries = new Vector(reader.type());
    while (reader.hasEntries()) {
      entries.clear();
      reader.read(Math.min(Batch.ROWS, reader.available()), entries);
      if (!IntStream.range(0, entries.size()).allMatch(entries::isNull)) {
        return true;
      }
    }
    return false;
  }
}
