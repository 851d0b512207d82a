package dev.mayfly.formats.deletes;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.TableFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The deleted positions in one scan's files. A delete file that several share is read once. */
public final class DeletedPositions {
  /** Iceberg reserves the ids. */
  static final TableFormat COLUMNS =
      new KeyColumns(
              DeleteFiles.NO_COLUMNS,
              List.of(
                  new Amendments.KeyField(
                      "file_path", List.of(Integer.MAX_VALUE - 101), Type.VARCHAR),
                  new Amendments.KeyField("pos", List.of(Integer.MAX_VALUE - 102), Type.BIGINT)))
          .format();

  private final DeleteFiles files;

  /** By the location of a data file. */
  private final Map<String, Roaring64NavigableMap> found = new HashMap<>();

  /** By the key of each unread delete file, the part of {@link #found} that it applies to. */
  private final Map<String, Map<String, Roaring64NavigableMap>> unread = new HashMap<>();

  /** The scan's files have distinct locations. */
  DeletedPositions(DeleteFiles files, List<Amendments> scanned) {
    this.files = files;
    for (Amendments data : scanned) {
      for (InputFile file : positionFiles(data)) {
        unread
            .computeIfAbsent(file.key(), _ -> new HashMap<>())
            .put(
                data.location(),
                found.computeIfAbsent(data.location(), _ -> new Roaring64NavigableMap()));
      }
    }
  }

  /** Those of one file that is not being scanned. */
  public static Roaring64NavigableMap of(Amendments data, FileSource source) throws IOException {
    return new DeletedPositions(new DeleteFiles(source), List.of(data)).take(data);
  }

  private static List<InputFile> positionFiles(Amendments data) {
    return data.deletes().stream()
        .filter(Amendments.Positions.class::isInstance)
        .map(Amendments.Deletes::file)
        .toList();
  }

  /** Returns those of one file, and forgets them. */
  Roaring64NavigableMap take(Amendments data) throws IOException {
    List<InputFile> wanted =
        positionFiles(data).stream().filter(file -> unread.containsKey(file.key())).toList();
    files.read(wanted, COLUMNS, this::note);
    wanted.forEach(file -> unread.remove(file.key()));
    Roaring64NavigableMap positions =
        Objects.requireNonNullElseGet(found.remove(data.location()), Roaring64NavigableMap::new);
    for (Amendments.Deletes deletes : data.deletes()) {
      if (deletes instanceof Amendments.DeletionVector vector) {
        positions.or(files.read(vector));
      }
    }
    return positions;
  }

  private void note(String deleteFile, Batch rows) {
    Map<String, Roaring64NavigableMap> targets = Objects.requireNonNull(unread.get(deleteFile));
    Vector paths = rows.column(0);
    Roaring64NavigableMap positions = null;
    for (int row = 0; row < rows.size(); row++) {
      if (rows.column(0).isNull(row) || rows.column(1).isNull(row)) {
        throw new BadInputException(
            deleteFile + ": is damaged. A position delete needs a file_path and a pos.");
      }
      if (row == 0 || !repeats(paths, row)) {
        positions = targets.get(paths.getString(row));
      }
      if (positions != null) {
        positions.addLong(rows.column(1).getLong(row));
      }
    }
  }

  private static boolean repeats(Vector paths, int row) {
    int[] ends = paths.offsets();
    return Arrays.equals(
        paths.bytes(), ends[row - 1], ends[row], paths.bytes(), ends[row], ends[row + 1]);
  }
}
