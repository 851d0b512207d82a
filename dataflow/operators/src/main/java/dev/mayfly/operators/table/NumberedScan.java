package dev.mayfly.operators.table;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Finding;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows a scan, and adds the number of the part of its table that each row is from. */
public final class NumberedScan implements Operator {
  /**
   * How a table is cut into parts.
   *
   * @param depth how many levels of a file's folder name its part
   * @param numbers by their names, those of the parts that are read
   */
  public record Parts(int depth, Map<String, Integer> numbers, boolean othersAreStored)
      implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) {
      return new NumberedScan(this, input);
    }
  }

  private final Parts parts;
  private final Operator input;
  private final TableSource source;
  private final Vector numbers = new Vector(Type.INTEGER);

  private NumberedScan(Parts parts, Operator input) {
    this.parts = parts;
    this.input = input;
    source = (TableSource) input.itself();
    source.reportThrough(this::judge);
  }

  /** The name of the part that a folder's files are in. */
  public static String partOf(String folder, int depth) {
    int end = -1;
    for (int level = 0; level < depth; level++) {
      end = folder.indexOf('/', end + 1);
      if (end < 0) {
        return folder;
      }
    }
    return folder.substring(0, Math.max(0, end));
  }

  /** A job judges findings over all of a table's files, and this one may not see them all. */
  private Finding judge(Finding finding) {
    return switch (finding) {
      // Parts are reused only if some file is known to have each column.
      case Finding.ColumnAbsent absent when parts.othersAreStored() ->
          new Finding.ColumnFound(absent.table(), absent.column());
      case Finding.ColumnUnit unit ->
          throw new BadInputException(
              ("%s: a materialized view can't read the durations in the column %s, since it would"
                      + " not notice if another day's files counted them in another unit. Copy them"
                      + " into a table first.")
                  .formatted(unit.file(), unit.column()));
      default -> finding;
    };
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(wanted);
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    int number =
        Objects.requireNonNull(parts.numbers().get(partOf(source.folder(), parts.depth())));
    numbers.resize(batch.size());
    Arrays.fill(numbers.longs(), 0, batch.size(), number);
    return batch.with(numbers);
  }

  @Override
  public String place(int row) {
    return source.place(row);
  }

  @Override
  public @Nullable String file() {
    return source.file();
  }
}
