package dev.mayfly.fleetmodel.job;

import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.GroupSketch;
import dev.mayfly.proto.Checkpoint;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** A task that runs the real planner on the modelled segments' sizes. */
record PlanningWork(
    PlannedJob job,
    TaskGraph.Stage stage,
    List<List<StoredObject>> inputs,
    Speeds speeds,
    int memoryMb)
    implements Work {
  /** A task may fill 55% of a heap that is 80% of its worker's memory. */
  private static final double BUDGET = 0.55 * 0.8;

  private static final double SECONDS_PER_SEGMENT = 100e-6;

  static long budgetOf(int memoryMb) {
    return (long) (BUDGET * memoryMb * (1 << 20));
  }

  @Override
  public Code code() {
    return Code.PLANNER;
  }

  @Override
  public Intake intake() {
    return Intake.NONE;
  }

  @Override
  public Flush flush(
      long from, long to, boolean last, Checkpoint.Builder into, UnaryOperator<String> newKey) {
    if (!last) {
      return new Flush(0, 0, false, 0);
    }
    try {
      // A round changes what it remembers, and a backup must begin from the same.
      PlanningTask round = (PlanningTask) PlannedJob.copyOf(stage.code());
      round.restore(context());
      into.addAllPlan(job.specsOf(round.stages()));
    } catch (Exception e) {
      throw new IllegalStateException("the planner failed", e);
    }
    return new Flush(inputs.stream().mapToInt(List::size).sum() * SECONDS_PER_SEGMENT, 0, true, 0);
  }

  /** Answers only what a round of planning asks. */
  private TaskContext context() {
    Map<String, GroupSketch> sketches = new HashMap<>();
    for (List<StoredObject> exchange : inputs) {
      GroupSketch groups = job.segments.sketchOf(exchange, 1);
      exchange.forEach(each -> sketches.put(each.key(), groups));
    }
    return (TaskContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TaskContext.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "input" ->
                      inputs.get((Integer) arguments[0]).stream()
                          .map(each -> new Segment(each, 0))
                          .toList();
                  case "note" -> {
                    StoredObject object = ((Segment) arguments[0]).object();
                    GroupSketch groups = Objects.requireNonNull(sketches.get(object.key()));
                    yield ByteBuffer.wrap(job.segments.note(object, groups));
                  }
                  case "memoryBudget" -> budgetOf(memoryMb);
                  case "speeds" -> speeds;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
