package dev.mayfly.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.cli.text.Table;
import dev.mayfly.cli.text.Terminal;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.csv.CsvWriter;
import dev.mayfly.formats.json.JsonLinesWriter;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.Layout;
import dev.mayfly.statements.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of a query that names no output. It is published like any other, so it is as exact, at
 * a path that lasts only until it has been read.
 */
public final class PrintedResult {
  static final int MOST_ROWS = 10_000;
  private static final int MOST_BYTES = 16_000_000;

  /** How the rows are shown. A table is made from JSON Lines. */
  enum Style {
    TABLE,
    CSV,
    HEADERLESS_CSV,
    JSONL;

    /** Of the job's files, which have no header, so that they can simply be joined. */
    String format() {
      return this == CSV || this == HEADERLESS_CSV ? "csv" : "jsonl";
    }
  }

  private PrintedResult() {}

  /** Each analyst has a folder, since a folder of outputs has one owner. */
  public static String newPath(MayflyClient client) throws IOException {
    return Layout.PRINTED + client.api().me().name() + "/" + UUID.randomUUID();
  }

  /** Prints every row or none. A result that is too large stays, since it may have been dear. */
  static void print(
      MayflyClient client, String path, Schema columns, Style style, Terminal terminal)
      throws IOException {
    Manifest manifest = client.newest(path);
    if (manifest.rows() > MOST_ROWS || manifest.bytes() > MOST_BYTES) {
      throw new IOException(
          Amounts.format(
              "the result has %s (%s), and at most %,d rows or %s are printed; it is kept at %s"
                  + " for 'mayfly get' and 'mayfly rm'",
              Amounts.count(manifest.rows(), "row"),
              Amounts.bytes(manifest.bytes()),
              MOST_ROWS,
              Amounts.bytes(MOST_BYTES),
              path));
    }
    manifest.badRecordNotice().ifPresent(terminal::note);
    var text = new ByteArrayOutputStream();
    if (style == Style.CSV) {
      CsvWriter.open(columns, true, text).finish();
    }
    for (Manifest.DataFile file : manifest.files()) {
      text.writeBytes(Downloads.read(client.store(), file));
    }
    show(text, columns, style, terminal);
    try {
      terminal.requireWritten();
    } catch (IOException e) {
      throw new IOException(
          "%s; the result is kept at %s for 'mayfly get' and 'mayfly rm'"
              .formatted(e.getMessage(), path));
    }
    var _ = client.remove(path);
  }

  /** Prints an answer that needed no job. */
  static void print(Outcome.Rows answer, Style style, Terminal terminal) throws IOException {
    Batch rows = new Batch(answer.columns().types());
    answer.rows().forEach(rows::append);
    print(answer.columns(), rows, style, terminal);
  }

  static void print(Schema columns, Batch rows, Style style, Terminal terminal) throws IOException {
    var text = new ByteArrayOutputStream();
    BatchWriter writer =
        style.format().equals("csv")
            ? CsvWriter.open(columns, style == Style.CSV, text)
            : JsonLinesWriter.open(columns, text);
    writer.write(rows);
    writer.finish();
    show(text, columns, style, terminal);
  }

  private static void show(
      ByteArrayOutputStream text, Schema columns, Style style, Terminal terminal) {
    if (style == Style.TABLE) {
      table(columns, text.toByteArray()).lines().forEach(terminal::print);
    } else {
      terminal.printData(text.toString(UTF_8));
    }
  }

  private static Table table(Schema columns, byte[] jsonLines) {
    Table table =
        new Table().row(IntStream.range(0, columns.size()).mapToObj(columns::name).toArray());
    List<String> cells = new ArrayList<>();
    try (JsonParser parser = JsonMapper.shared().createParser(jsonLines)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isScalarValue()) {
          cells.add(token == JsonToken.VALUE_NULL ? "NULL" : parser.getString());
        } else if (token.isStructStart() && parser.streamReadContext().getNestingDepth() > 1) {
          int start = (int) parser.currentTokenLocation().getByteOffset();
          int last = (int) parser.skipChildren().currentTokenLocation().getByteOffset();
          cells.add(new String(jsonLines, start, last + 1 - start, UTF_8));
        } else if (token == JsonToken.END_OBJECT) {
          table.row(cells.toArray());
          cells.clear();
        }
      }
    }
    return table;
  }
}
