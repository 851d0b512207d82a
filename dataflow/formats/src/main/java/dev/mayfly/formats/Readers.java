package dev.mayfly.formats;

import dev.mayfly.formats.csv.CsvReader;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Syntax;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.json.JsonLinesReader;
import dev.mayfly.formats.parquet.ParquetReader;

/** Chooses the reader of a file. */
final class Readers {
  private Readers() {}

  static RowReader open(FileRange range, TableFormat format, Findings findings) {
    Syntax syntax = FileKind.of(range.file().key(), format.options()).syntax();
    FolderColumns folders = FolderColumns.of(range.file(), format);
    for (int column : format.needed()) {
      // The other formats refuse a file that lacks a column.
      if (syntax != Syntax.JSONL || folders.has(column)) {
        findings.found(format.declared().name(column));
      }
    }
    TableFormat stored = folders.rest();
    return folders.addTo(
        switch (syntax) {
          case CSV, TSV -> CsvReader.open(range, stored, findings);
          case JSONL -> JsonLinesReader.open(range, stored, findings);
          case PARQUET -> ParquetReader.open(range, stored);
        });
  }
}
