package dev.mayfly.tables.write;

import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.row.Closures;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * How many rows of one file a statement changes, and what is to become of the file.
 *
 * @param path the file's key, or empty for rows that are inserted
 * @param gone those rows, and the ones that were hidden before
 * @param positions names all that are gone: a delete file if the file stays, and a vector if its
 *     other rows are to be written again. Null if the path is no file's
 */
public record Tally(String path, long rows, long gone, Amendments.@Nullable Deletes positions)
    implements Serializable {
  /** The end of the key of a segment of these. */
  public static final String EXTENSION = "tally";

  /** What starts a path that is no file's, but tells which rows the statement could match. */
  public static final String CONDITION = "?";

  private static final int CONCURRENT_READS = 32;

  public boolean namesFile() {
    return namesFile(path);
  }

  static boolean namesFile(String path) {
    return !path.isEmpty() && !path.startsWith(CONDITION);
  }

  static void writeAll(List<Tally> tallies, TaskContext context) throws IOException {
    ObjectWriter segment = context.createSegment(EXTENSION);
    segment.write(Closures.serialize(List.copyOf(tallies), "A tally"));
    var _ = segment.finish(0);
  }

  /** Those among the segments of a stage. */
  public static List<Tally> readAll(TaskContext context, List<Segment> segments)
      throws IOException {
    try {
      return segments.stream()
          .map(Segment::object)
          .filter(object -> object.key().endsWith("." + EXTENSION))
          .gather(Gatherers.mapConcurrent(CONCURRENT_READS, object -> read(context, object)))
          .flatMap(List::stream)
          .map(Tally.class::cast)
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static List<?> read(TaskContext context, StoredObject segment) {
    try (InputStream stored = context.read(segment, 0, segment.size())) {
      return (List<?>)
          Objects.requireNonNull(
              Closures.deserialize(stored.readAllBytes(), Tally.class.getClassLoader()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }
}
