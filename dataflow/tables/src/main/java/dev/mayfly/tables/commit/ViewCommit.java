package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.reuse.StoredParts;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends a refresh of a materialized view. Planning workers pass it on, so it names no class of
 * Iceberg's library.
 *
 * @param created the metadata of a view that has no head yet, as JSON
 * @param snapshot the one that it replaces
 * @param properties those {@link ViewProperties} that are known before the job runs
 * @param inputs how many its stage has. The first has the data files, and any may have parts.
 */
public record ViewCommit(
    String view,
    String bucket,
    @Nullable String created,
    @Nullable Long snapshot,
    Map<String, String> properties,
    StoredParts parts,
    int inputs)
    implements LibraryCommit {

  /** The stage that commits what these have written. */
  public TaskGraph.Stage after(int writers, List<Integer> keepers) {
    List<Integer> stages = Stream.concat(Stream.of(writers), keepers.stream()).distinct().toList();
    return new ViewCommit(view, bucket, created, snapshot, properties, parts, stages.size())
        .asStage(stages);
  }

  @Override
  public Result withLibrary(TaskContext context, List<Base> bases) throws IOException {
    return new ViewCommitter(this, context).run(bases.getFirst());
  }
}
