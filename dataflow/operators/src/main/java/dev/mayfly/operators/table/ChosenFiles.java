package dev.mayfly.operators.table;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.RowFilter;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Source;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * A scan that passes over the row groups of every file that an earlier stage has not named.
 *
 * @param pathColumn the name of the scan's column of paths
 * @param chosen rows whose only column is a file's path
 */
public record ChosenFiles(TableSource.Spec scan, String pathColumn, Inlet chosen)
    implements Source.Spec {
  @Override
  public Source open(Setup setup) throws Exception {
    Set<String> paths = setup.context().shared("chosen files", () -> load(setup));
    TableFormat format = scan.format().withFilter(new Among(pathColumn, paths));
    return new TableSource.Spec(format, scan.seeksColumns()).open(setup);
  }

  private Set<String> load(Setup setup) throws IOException {
    Set<String> paths = new HashSet<>();
    Batch rows = chosen.readAll(setup, List.of(Type.VARCHAR));
    for (int row = 0; row < rows.size(); row++) {
      paths.add(rows.column(0).getString(row));
    }
    return paths;
  }

  private record Among(String column, Set<String> paths) implements RowFilter {
    @Override
    public boolean mayKeep(Function<String, RowFilter.Bounds> columns) {
      Vector range = columns.apply(column).range();
      return range == null || paths.contains(range.getString(0));
    }
  }
}
