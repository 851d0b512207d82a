package dev.mayfly.tables.write;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.operators.state.StateWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Turns the ids of changed rows into a few rows for each file: its path, a count of changes, and a
 * bitmap of their positions. Inserts, which have no id, count under the empty path.
 */
public final class ChangedPositions implements Operator {
  static final List<Type> TYPES = List.of(Type.VARCHAR, Type.BIGINT, Type.VARBINARY);

  /** Brings all that is known of each file to one {@link TallySink}. */
  public static final Destination.Arrangement BY_FILE =
      new Destination.Arrangement(
          new Spec(),
          TYPES,
          List.of(0),
          List.of(new SortKey(0, false, false)),
          /* summarizes= */ true);

  // These keep its state to a few megabytes.
  private static final int MOST_FILES = 20_000;
  private static final long MOST_CHANGES = 1 << 20;

  private record Spec() implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new ChangedPositions(input, setup.rows(TYPES));
    }
  }

  /** Some changes of one file. The count is above the number of positions if a row has several. */
  static final class OfFile {
    final Roaring64NavigableMap positions = new Roaring64NavigableMap();
    long count;

    /** Adds a row of {@link #TYPES}. */
    void add(Batch rows, int row) throws IOException {
      var more = new Roaring64NavigableMap();
      more.deserializePortable(
          new DataInputStream(new ByteArrayInputStream(rows.column(2).getBytes(row))));
      positions.or(more);
      count += rows.column(1).getLong(row);
    }

    void appendTo(Batch rows, String path) throws IOException {
      ByteArrayOutputStream bitmap = new ByteArrayOutputStream();
      positions.runOptimize();
      positions.serializePortable(new DataOutputStream(bitmap));
      rows.column(0).appendString(path);
      rows.column(1).appendLong(count);
      rows.column(2).appendBytes(bitmap.toByteArray());
      rows.setSize(rows.size() + 1);
    }
  }

  private final Operator input;
  private final Map<String, OfFile> files = new HashMap<>();
  private long changes;

  private ChangedPositions(Operator input, Batch saved) throws IOException {
    this.input = input;
    for (int row = 0; row < saved.size(); row++) {
      fileAt(saved.column(0), row).add(saved, row);
      changes += saved.column(1).getLong(row);
    }
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (files.size() >= MOST_FILES || changes >= MOST_CHANGES) {
      return take();
    }
    Batch ids = input.next(wanted);
    if (ids == null) {
      return files.isEmpty() ? null : take();
    }
    OfFile file = null;
    for (int row = 0; row < ids.size(); row++) {
      Vector paths = ids.column(0);
      if (file == null
          || paths.isNull(row)
          || paths.isNull(row - 1)
          || Comparing.compare(paths, row, paths, row - 1) != 0) {
        file = fileAt(paths, row);
      }
      file.count++;
      if (!ids.column(1).isNull(row)) {
        file.positions.addLong(ids.column(1).getLong(row));
      }
    }
    changes += ids.size();
    return NOTHING;
  }

  private OfFile fileAt(Vector paths, int row) {
    return files.computeIfAbsent(paths.isNull(row) ? "" : paths.getString(row), _ -> new OfFile());
  }

  private Batch take() throws IOException {
    Batch rows = new Batch(TYPES);
    for (var each = files.entrySet().iterator();
        each.hasNext() && rows.size() < Batch.ROWS;
        each.remove()) {
      Map.Entry<String, OfFile> file = each.next();
      file.getValue().appendTo(rows, file.getKey());
      changes -= file.getValue().count;
    }
    return rows;
  }

  private Batch held() throws IOException {
    Batch rows = new Batch(TYPES);
    for (Map.Entry<String, OfFile> file : files.entrySet()) {
      file.getValue().appendTo(rows, file.getKey());
    }
    return rows;
  }

  @Override
  public String place(int row) {
    return "the changed rows";
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeRows(held(), 0);
  }
}
