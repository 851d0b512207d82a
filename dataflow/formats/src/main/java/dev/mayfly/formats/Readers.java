package dev.mayfly.formats;

import dev.mayfly.formats.csv.CsvReader;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Syntax;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.json.JsonLinesReader;
import java.util.function.Function;

/** Chooses the reader of a file. */
final class Readers {
  private Readers() {}

  static Syntax syntax(FileRange range, TableFormat format) {
    return FileKind.of(range.file().key(), format.options()).syntax();
  }

  static RowReader openText(FileRange range, TableFormat format, Findings findings) {
    return open(
        range,
        format,
        findings,
        stored ->
            syntax(range, format) == Syntax.JSONL
                ? JsonLinesReader.open(range, stored, findings)
                : CsvReader.open(range, stored, findings));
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
      // The other formats refuse a file that lacks a column.
      if (syntax != Syntax.JSONL || folders.has(column)) {
        findings.found(format.declared().name(column));
      }
    }
    return folders.addTo(stored.apply(folders.rest()));
  }
}
