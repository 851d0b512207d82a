package dev.mayfly.statements.plan;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.HeadUpload;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.tables.Table;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a change would commit.
 *
 * @param graph the job that writes its rows, or null if it changes only definitions
 */
record Draft(List<Write> writes, List<HeadUpload> uploads, @Nullable TaskGraph graph) {
  static final Draft NOTHING = new Draft(List.of(), List.of(), null);

  static Draft of(Write write) {
    return new Draft(List.of(write), List.of(), null);
  }

  static Draft ofRows(Write write, TaskGraph graph) {
    return new Draft(List.of(write), List.of(), graph);
  }

  static Draft storing(HeadUpload upload, Function<Head, Write> write) {
    return new Draft(List.of(write.apply(upload.head())), List.of(upload), null);
  }

  static Draft storing(Table table, Function<Head, Write> write) {
    return storing(new HeadUpload(table.metadata(), "metadata.json"), write);
  }
}
