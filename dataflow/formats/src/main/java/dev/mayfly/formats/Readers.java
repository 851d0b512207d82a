package dev.mayfly.formats;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.csv.CsvReader;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Syntax;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.ForwardingReader;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.json.JsonLinesReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Chooses the reader of a file. */
final class Readers {
  private Readers() {}

  static Syntax syntax(FileRange range, TableFormat format) {
    return FileKind.of(range.file(), format.options()).syntax();
  }

  /** Also parses the columns that only other scans read, since they decide what is a bad record. */
  static RowReader openText(FileRange range, TableFormat format, Findings findings) {
    int[] parsed =
        IntStream.concat(
                Arrays.stream(format.needed()),
                format.others().columns().stream()
                    .mapToInt(Integer::intValue)
                    .filter(
                        column -> Arrays.stream(format.needed()).noneMatch(own -> own == column)))
            .toArray();
    TableFormat wide = format.withColumns(format.declared(), parsed);
    RowReader reader =
        open(
            range,
            wide,
            findings,
            stored ->
                syntax(range, format) == Syntax.JSONL
                    ? JsonLinesReader.open(range, stored, findings)
                    : CsvReader.open(range, stored, findings));
    return parsed.length == format.needed().length ? reader : new Narrowed(reader, wide.newBatch());
  }

  /** Adds the columns that the file's folders name to a reader of the rest. */
  static RowReader open(
      FileRange range,
      TableFormat format,
      Findings findings,
      Function<TableFormat, RowReader> stored) {
    Syntax syntax = syntax(range, format);
    FolderColumns folders = FolderColumns.of(range.file(), format);
    for (int column : format.needed()) {
      refuseNestedAsText(range.file(), format.declared().columns().get(column), format.options());
      // The other formats refuse a file that lacks a column.
      if (syntax != Syntax.JSONL || folders.has(column)) {
        findings.found(format.declared().name(column));
      }
    }
    if (syntax == Syntax.PARQUET) {
      findings.foundEveryField();
    }
    RowReader reader = stored.apply(folders.rest());
    return folders.addTo(
        format.options().maxBadRecords().isShare() ? counting(reader, range, findings) : reader);
  }

  /** A manifest tells what the text of a published column stands for. */
  private static void refuseNestedAsText(
      InputFile file, Schema.Column column, TableOptions options) {
    InputFile.Contents written = file.written();
    Schema published = written == null ? Schema.of() : written.columns();
    int found = published.find(column.name());
    if (found >= 0 && published.type(found).isNested()) {
      String problem =
          TextUse.problem(column, published.type(found).kind() == Type.Kind.ARRAY, options);
      if (problem != null) {
        throw new BadInputException(file.name() + ": " + problem);
      }
    }
  }

  private static RowReader counting(RowReader reader, FileRange range, Findings findings) {
    return new ForwardingReader(reader) {
      @Override
      public boolean read(Batch batch, int maxRows) throws IOException {
        boolean more = stored.read(batch, maxRows);
        findings.read(range.file(), stored.chosen(batch).among());
        return more;
      }
    };
  }

  /** Yields only the first columns of a reader. */
  private static final class Narrowed extends ForwardingReader {
    private final Batch spare;

    Narrowed(RowReader stored, Batch spare) {
      super(stored);
      this.spare = spare;
    }

    @Override
    public boolean read(Batch batch, int maxRows) throws IOException {
      spare.clear();
      Vector[] columns = new Vector[spare.width()];
      Arrays.setAll(columns, index -> (index < batch.width() ? batch : spare).column(index));
      Batch wide = new Batch(columns, 0);
      boolean more = stored.read(wide, maxRows);
      batch.setSize(wide.size());
      return more;
    }
  }
}
