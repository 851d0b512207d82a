package dev.mayfly.tables.write;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.deletes.DeleteFileWriter;
import dev.mayfly.formats.deletes.DeletedPositions;
import dev.mayfly.formats.file.BlockChecksums;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Takes {@link ChangedPositions} in the order of their files, and decides what becomes of each
 * file. It writes the file's {@link Tally}, and its positions in the form that this needs.
 */
public final class TallySink implements Sink {
  static final String DELETES = "deletes.parquet";

  /** A task that rewrites one file fetches a whole block of the segment that has its vector. */
  private static final int MOST_VECTOR_BYTES = 1 << 20;

  private static final int MOST_TALLIES = 10_000;

  /**
   * What is known of a file before the statement.
   *
   * @param rows all that it stores
   * @param deletes the file that hides some of them
   */
  public record Before(String location, long rows, Amendments.@Nullable Deletes deletes)
      implements Serializable {}

  /**
   * What the planner ships.
   *
   * @param files by their keys, all that may stay, and all that have a delete file
   * @param hides whether a file stays unless most of its rows are gone
   */
  public record Spec(String table, SortedMap<String, Before> files, boolean hides)
      implements Sink.Spec {
    @Override
    public Sink open(Setup setup) throws IOException {
      return new TallySink(this, setup);
    }
  }

  private record Vectored(Tally tally, byte[] vector) {}

  private final Spec spec;
  private final TaskContext context;
  private final List<Tally> tallies = new ArrayList<>();
  private final List<Vectored> vectored = new ArrayList<>();
  private long vectorBytes;

  /** Those from {@link #next} on have yet to be looked at. */
  private final Batch held;

  private int next;

  /** The file of the last row that was looked at. */
  private String path = "";

  private ChangedPositions.OfFile changes = new ChangedPositions.OfFile();

  private TallySink(Spec spec, Setup setup) throws IOException {
    this.spec = spec;
    context = setup.context();
    held = setup.rows(ChangedPositions.TYPES);
  }

  @Override
  public void add(Batch rows) {
    held.appendRange(rows, 0, rows.size());
  }

  @Override
  public boolean prepare() throws IOException {
    for (long end = Operator.sliceEnd(); next < held.size(); next++) {
      if (System.nanoTime() - end > 0) {
        return false;
      }
      String own = held.column(0).getString(next);
      if (!own.equals(path)) {
        endFile();
        path = own;
      }
      changes.add(held, next);
    }
    held.clear();
    next = 0;
    return true;
  }

  private void endFile() throws IOException {
    if (changes.count == 0) {
      return;
    } else if (Tally.namesFile(path)) {
      decide(changes.count, changes.positions);
    } else {
      tallies.add(new Tally(path, path.isEmpty() ? changes.count : 0, 0, null));
    }
    changes = new ChangedPositions.OfFile();
    if (vectorBytes >= MOST_VECTOR_BYTES || tallies.size() + vectored.size() >= MOST_TALLIES) {
      endSegments();
    }
  }

  private void decide(long count, Roaring64NavigableMap positions) throws IOException {
    if (count != positions.getLongCardinality()) {
      throw new BadInputException(
          "A row of %s matches more than one source row. Make the source's rows unique in what they are matched on."
              .formatted(spec.table()));
    }
    Before before = spec.files().get(path);
    if (before != null && before.deletes() != null) {
      positions.or(
          DeletedPositions.of(
              Amendments.deleting(before.location(), before.deletes()), FileSource.of(context)));
    }
    long gone = positions.getLongCardinality();
    if (spec.hides() && before != null && gone <= before.rows() / 2) {
      ObjectWriter object = context.createTableFile(DELETES);
      BlockChecksums out = new BlockChecksums(object);
      DeleteFileWriter.writePositions(before.location(), positions, out);
      InputFile file = FileSource.ofSegment(object.finish(gone), out.checksums());
      tallies.add(new Tally(path, count, gone, new Amendments.Positions(file)));
    } else {
      vectored.add(
          new Vectored(new Tally(path, count, gone, null), DeleteFileWriter.vectorOf(positions)));
      vectorBytes += vectored.getLast().vector().length;
    }
  }

  private void endSegments() throws IOException {
    if (!vectored.isEmpty()) {
      ObjectWriter object = context.createSegment("vectors");
      BlockChecksums out = new BlockChecksums(object);
      for (Vectored each : vectored) {
        out.write(each.vector());
      }
      InputFile file = FileSource.ofSegment(object.finish(0), out.checksums());
      long offset = 0;
      for (Vectored each : vectored) {
        Tally own = each.tally();
        var vector = new Amendments.DeletionVector(file, offset, each.vector().length, own.gone());
        tallies.add(new Tally(own.path(), own.rows(), own.gone(), vector));
        offset += each.vector().length;
      }
      vectored.clear();
      vectorBytes = 0;
    }
    if (!tallies.isEmpty()) {
      Tally.writeAll(tallies, context);
      tallies.clear();
    }
  }

  @Override
  public boolean finish() throws IOException {
    if (!prepare()) {
      return false;
    }
    endFile();
    endSegments();
    return true;
  }

  @Override
  public void save(StateWriter out) throws IOException {
    endSegments();
    Batch rest = held.emptyCopy();
    if (changes.count > 0) {
      changes.appendTo(rest, path);
    }
    rest.appendRange(held, next, held.size());
    out.writeRows(rest, 0);
  }
}
