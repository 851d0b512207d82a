package dev.mayfly.gateway.session;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.statements.catalog.RowShelf;
import dev.mayfly.storage.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Writes a listing's rows to files of a new folder, which any gateway deletes later. */
record StoredListings(ObjectStore store) implements RowShelf {
  private static final int FILE_BYTES = 8 << 20;
  private static final int ROWS_AT_ONCE = 16;

  @Override
  public Plan store(Schema columns, Stream<Row> rows) throws IOException {
    var files = new Files(GatewayKeys.LISTINGS + UUID.randomUUID() + "/", columns);
    // An iterator would hold all that one step of the stream gives.
    rows.gather(Gatherers.windowFixed(ROWS_AT_ONCE)).forEachOrdered(files::add);
    files.endFile();
    return new Plan.Scan(files.folder, columns, Map.of("format", "jsonl"));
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
