package dev.mayfly.fleetmodel.job;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.GroupSketch;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.exchange.StoredSegment;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.operators.planner.LastRewrite;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.reuse.Reuse;
import dev.mayfly.operators.reuse.StoredParts;
import dev.mayfly.sql.Sql;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Has the real planner plan the job, as a client does. */
record FirstPlan(Workload workload, Segments segments, int slots, Speeds speeds) {
  /** The first night's last stage left this many segments of parts, over so many buckets. */
  private static final int STORED_SEGMENTS = 64;

  private static final int STORED_BUCKETS = 256;

  /** A table whose files and commit only take time. */
  private record Table() implements Destination {
    @Override
    public Sink.Spec sink() {
      return new NoSink();
    }

    @Override
    public Optional<TaskGraph.Stage> after(int writers) {
      return Optional.of(
          new TaskGraph.Stage(
              "commit",
              new CommitWork.Marker(),
              List.of(writers),
              List.of(new TaskGraph.Task(0, 1)),
              0));
    }
  }

  private record NoSink() implements Sink.Spec {
    @Override
    public Sink open(Setup setup) {
      throw new UnsupportedOperationException("the model writes no rows");
    }
  }

  private record Refresh(TaskGraph graph, StoredParts parts) {}

  TaskGraph plan() throws IOException {
    Tables week = new Tables(workload, 0, slots, speeds);
    return switch (workload.form()) {
      case QUERY -> Planner.plan(new Output(Sql.compile(week.query()), "csv"), week);
      case EXCHANGE, COMPUTED_EXCHANGE ->
          Planner.plan(new Output(Sql.compile(RowsWork.QUERY), "csv"), week);
      case FIRST_NIGHT -> refresh(week, StoredParts.NONE).graph();
      case NEXT_NIGHT ->
          refresh(
                  new Tables(workload, 1, slots, speeds),
                  refresh(week, StoredParts.NONE).parts().with(storedSegments()))
              .graph();
    };
  }

  private Refresh refresh(Tables tables, StoredParts earlier) throws IOException {
    List<Reuse> tried = new ArrayList<>();
    LastRewrite reusing =
        (plan, inputs) -> {
          tried.add(new Reuse(plan, inputs, earlier, "the view is new", false));
          return new LastRewrite.Result(tried.getLast().plan(), new Table());
        };
    Output rows = new Output(Sql.compile(tables.query()), "parquet");
    TaskGraph graph = Planner.planRewriting(Stream.of(rows), reusing, tables, Costs.of(speeds));
    return new Refresh(graph, tried.getLast().parts());
  }

  private List<StoredSegment> storedSegments() {
    List<StoredObject> objects = new ArrayList<>();
    for (int index = 0; index < STORED_SEGMENTS; index++) {
      Totals totals =
          Totals.none((double) index / STORED_SEGMENTS, (index + 1.0) / STORED_SEGMENTS);
      Arrays.fill(totals.clicks(), 0, Workload.DAYS, workload.clicksOfADay());
      String key = "earlier/" + index + "." + PartKeeper.extension(0);
      objects.add(PlannedJob.objectOf(segments.add(key, totals, STORED_BUCKETS)));
    }
    GroupSketch groups = segments.sketchOf(objects, 0);
    return objects.stream()
        .map(each -> StoredSegment.of(each, ByteBuffer.wrap(segments.note(each, groups))))
        .toList();
  }
}
