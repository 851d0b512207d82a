package dev.mayfly.gateway.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.catalogs.reading.RowShelf;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Writes a listing's rows to files of a new folder, which any gateway deletes later. A statement
 * that waits for room is planned again and again, so a note leads its later plans to that folder.
 */
record StoredListings(ObjectStore store, String submitKey) implements RowShelf {
  /** A note counts only in the period in which its files were begun, so none has been deleted. */
  private static final Duration PERIOD = Duration.ofMinutes(30);

  private static final int FILE_BYTES = 8 << 20;
  private static final int ROWS_AT_ONCE = 16;

  @Override
  public Plan store(String question, Schema columns, Stream<Row> rows) throws IOException {
    String about =
        submitKey + " " + System.currentTimeMillis() / PERIOD.toMillis() + " " + question;
    String note =
        GatewayKeys.LISTINGS
            + HexFormat.of().formatHex(Hashes.sha256().digest(about.getBytes(UTF_8)));
    String folder;
    try {
      folder = new String(store.get(note), UTF_8);
    } catch (NoSuchObjectException first) {
      folder = write(columns, rows);
      var _ = store.put(note, folder.getBytes(UTF_8));
    }
    return new Plan.Scan(folder, columns, Map.of("format", "jsonl"));
  }

  private String write(Schema columns, Stream<Row> rows) throws IOException {
    var files = new Files(GatewayKeys.LISTINGS + UUID.randomUUID() + "/", columns);
    // An iterator would hold all that one step of the stream gives.
    rows.gather(Gatherers.windowFixed(ROWS_AT_ONCE)).forEachOrdered(files::add);
    files.endFile();
    return files.folder;
  }

  private final class Files {
    final String folder;
    private final Schema columns;
    private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
    private int count;

    Files(String folder, Schema columns) {
      this.folder = folder;
      this.columns = columns;
    }

    void add(List<Row> rows) {
      try {
        if (lines.size() >= FILE_BYTES) {
          endFile();
        }
        lines.writeBytes(SessionStatements.asLines(columns, rows, false));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void endFile() throws IOException {
      var _ = store.put(folder + count++ + ".jsonl", lines.toByteArray());
      lines.reset();
    }
  }
}
