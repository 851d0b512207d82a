package dev.mayfly.statements.plan;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.HeadUpload;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.TableWrites;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a change would commit.
 *
 * @param graph its job, if that is planned already
 * @param rows otherwise what its job is to write; nothing if it changes only definitions
 */
public record Draft(
    List<Write> writes,
    List<HeadUpload> uploads,
    @Nullable TaskGraph graph,
    List<TableWrites.Rows> rows) {
  static final Draft NOTHING = new Draft(List.of(), List.of(), null);

  Draft(List<Write> writes, List<HeadUpload> uploads, @Nullable TaskGraph graph) {
    this(writes, uploads, graph, List.of());
  }

  static Draft writing(Write write, TableWrite how, Stream<Plan> ways) {
    return new Draft(List.of(write), List.of(), null, List.of(new TableWrites.Rows(how, ways)));
  }

  /** Has a commit stage make changes, which are first tried here. */
  static Draft inTurn(Write write, Table table, List<TableChange> changes) {
    var _ = altered(table, changes);
    return writing(
        write,
        TableWrite.alter(table, changes),
        Stream.of(new Plan.Values(table.schema(), List.of())));
  }

  static Table altered(Table table, List<TableChange> changes) {
    Table result = table;
    for (TableChange change : changes) {
      result = result.alter(change);
    }
    return result;
  }

  static Draft of(Write write) {
    return of(List.of(write));
  }

  static Draft of(List<Write> writes) {
    return new Draft(writes, List.of(), null);
  }

  static Draft ofRows(Write write, TaskGraph graph) {
    return new Draft(List.of(write), List.of(), graph);
  }

  static Draft storing(HeadUpload upload, Function<Head, Write> write) {
    return new Draft(List.of(write.apply(upload.head())), List.of(upload), null);
  }

  static Draft storing(Table table, Function<Head, Write> write) {
    return storing(new HeadUpload(table.metadata(), table.headExtension()), write);
  }
}
