package dev.mayfly.operators.pipeline;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.InputOpener;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs a source, operators and a sink as a resumable task. */
public final class PipelineTask implements ResumableTask {
  /** Rises with the format of plans, so that a plan from another version's client is refused. */
  private static final long serialVersionUID = 7;

  /** A growing array briefly takes two and a half times its contents. */
  private static final int GROWTH_ALLOWANCE = 3;

  /** A life must fetch the state, do some work and save it again. */
  private static final int LIFE_PER_STATE = 4;

  private static final String SOURCE = "source";

  private final Source.Spec sourceSpec;
  private final Operator.Spec[] operatorSpecs;
  private final Sink.Spec sinkSpec;

  private transient @Nullable Running running;

  /** Null once the worker has been told that it may open the next task's source. */
  private transient @Nullable Setup toOpenAhead;

  private record Running(Source source, List<Operator> chain, Sink sink, long from, long to) {}

  public PipelineTask(Source.Spec source, List<Operator.Spec> operators, Sink.Spec sink) {
    this.sourceSpec = source;
    this.operatorSpecs = operators.toArray(new Operator.Spec[0]);
    this.sinkSpec = sink;
  }

  /** Where its rows come from. */
  public Source.Spec source() {
    return sourceSpec;
  }

  /** What it does to them, in order. */
  public List<Operator.Spec> operators() {
    return List.of(operatorSpecs);
  }

  /** Where they go. */
  public Sink.Spec sink() {
    return sinkSpec;
  }

  /** The part of a task's memory that the planner may set aside for tables of a known size. */
  public static long mostReserved(long memoryBudget) {
    return memoryBudget * 2 / 3;
  }

  @Override
  public void restore(TaskContext context) throws Exception {
    Optional<DataInputStream> state = context.savedState();
    StateReader saved =
        state.isPresent() ? new StateReader(state.get(), context.keptState()) : null;
    long shares = 1;
    long reserved = 0;
    int reloaders = 0;
    for (Operator.Spec spec : operatorSpecs) {
      shares += spec.needsMemory() ? 1 : 0;
      reserved += spec.reservedBytes();
      reloaders += spec.reloads() ? 1 : 0;
    }
    long shared = context.memoryBudget() - Math.min(reserved, mostReserved(context.memoryBudget()));
    long heap = shared / shares / GROWTH_ALLOWANCE;
    long restorable = context.bytesInALife() / shares / LIFE_PER_STATE;
    Setup setup = new Setup(context, saved, heap, Math.min(heap, restorable), reloaders);
    Optional<Source> early = context.openedAhead(SOURCE, Source.class);
    Source source = early.isPresent() ? early.get() : sourceSpec.open(setup);
    List<Operator> chain = new ArrayList<>(List.of(Counted.of(source, sourceSpec, 1, context)));
    try {
      for (Operator.Spec spec : operatorSpecs) {
        chain.add(Counted.of(spec.open(chain.getLast(), setup), spec, chain.size() + 1, context));
      }
      running = new Running(source, chain, sinkSpec.open(setup), context.position(), context.end());
    } finally {
      if (running == null) {
        source.close();
      }
    }
    toOpenAhead = setup;
    openAheadIfDue(source);
  }

  private void openAheadIfDue(Source source) {
    if (toOpenAhead != null && source.isNearlyFetched()) {
      toOpenAhead.context().openAhead(SOURCE, new NextSource(sourceSpec, toOpenAhead.memory()));
      toOpenAhead = null;
    }
  }

  private record NextSource(Source.Spec spec, long memory) implements InputOpener {
    @Override
    public Source open(TaskContext next) throws Exception {
      Source source = spec.open(new Setup(next, null, memory));
      source.startEarly();
      return source;
    }
  }

  @Override
  public boolean step() throws Exception {
    Running parts = Objects.requireNonNull(running);
    if (!parts.sink().prepare()) {
      return true;
    }
    Batch batch = parts.chain().getLast().next(Batch.ROWS);
    openAheadIfDue(parts.source());
    if (batch == null) {
      for (Operator operator : parts.chain().reversed()) {
        if (operator.finishUnasked()) {
          return true;
        }
      }
      return !parts.sink().finish();
    }
    if (batch.size() > 0) {
      double passed = (double) (parts.source().position() - parts.from());
      parts.sink().reached(passed / (double) (parts.to() - parts.from()));
      parts.sink().add(batch);
    }
    if (parts.source().endedItsKeys()) {
      parts.sink().keysEnded();
    }
    return true;
  }

  @Override
  public long position() {
    return Objects.requireNonNull(running).source().position();
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    Running parts = Objects.requireNonNull(running);
    StateWriter out = new StateWriter(snapshot);
    for (Operator operator : parts.chain()) {
      operator.save(out);
    }
    parts.sink().save(out);
    out.flush();
  }

  @Override
  public boolean narrow(long end) {
    return Objects.requireNonNull(running).source().narrow(end);
  }

  @Override
  public void close() throws IOException {
    if (running != null) {
      for (Operator operator : running.chain()) {
        operator.close();
      }
      running.sink().close();
      running = null;
    }
  }
}
