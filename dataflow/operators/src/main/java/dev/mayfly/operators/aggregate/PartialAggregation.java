package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;

/**
 * Aggregates before an exchange. It keeps its groups across checkpoints, so what it passes on grows
 * with the number of tasks, not with their input. It passes them on when it is full, at the end,
 * and when the attempt stops, which spares the next attempt a reload.
 */
public final class PartialAggregation implements Sink {
  /** The table's real size may be this many times a part's share, which allows for growth again. */
  private static final double PEAK_SHARES = 2.5;

  /** A full table with fewer rows than this for each group was not worth its cache misses. */
  private static final double WORTHWHILE_ROWS = 1.5;

  /** After that, the table holds this many groups, which still catches the hot keys. */
  private static final int CACHED_GROUPS = 1 << 15;

  /** A table with more groups than this takes long enough to pass on for a rehearsal to pay. */
  private static final int REHEARSED_GROUPS = 1 << 18;

  /** Enough for the JVM to compile what they run, and so far apart that the link stays busy. */
  private static final int REHEARSALS = 400;

  private static final int BATCHES_PER_REHEARSAL = 4;

  /** Sends partial states to {@code next}. */
  public record Spec(Grouping grouping, Sink.Spec next) implements Sink.Spec {
    @Override
    public Sink open(Setup setup) throws IOException {
      return new PartialAggregation(this, setup);
    }
  }

  private final SavedTable table;
  private final Sink next;
  private final long memory;

  /** A merger has no time to spare, and its worker has most likely written groups before. */
  private final boolean merges;

  private final Selection chosen = new Selection();

  private final Bypass bypass;

  private long rows;
  private int batches;
  private int mostGroups = Integer.MAX_VALUE;

  /** Whether groups are being passed on, and how many have been. */
  private boolean draining;

  private int passed;

  private PartialAggregation(Spec spec, Setup setup) throws IOException {
    this.table = new SavedTable(spec.grouping(), setup);
    this.next = spec.next().open(setup);
    this.bypass = new Bypass(spec.grouping(), next);
    this.merges = spec.grouping().fromStates();
    this.memory = (long) (PEAK_SHARES * (double) setup.memory());
  }

  @Override
  public boolean prepare() throws IOException {
    return next.prepare() && table.reload() && (!draining || drain());
  }

  @Override
  public void add(Batch given) throws IOException {
    Batch batch = bypass.divert(given);
    if (batch.size() == 0) {
      return;
    }
    int before = table.groups().size();
    table.add(batch);
    rows += batch.size();
    int groups = table.groups().size();
    bypass.added(batch.size(), groups - before);
    rehearse();
    draining = groups > mostGroups || table.groups().peakBytes() > memory;
    // A table that was reloaded has groups from rows that were not counted.
    if (draining && rows >= groups && (double) rows < WORTHWHILE_ROWS * groups) {
      mostGroups = CACHED_GROUPS;
    }
  }

  /** Now and then shows the next sink some groups, once there are enough to keep it busy. */
  private void rehearse() throws IOException {
    GroupTable groups = table.groups();
    if (!merges
        && groups.size() > REHEARSED_GROUPS
        && batches < REHEARSALS * BATCHES_PER_REHEARSAL
        && batches++ % BATCHES_PER_REHEARSAL == 0) {
      chosen.selectRange(0, groups.groupsPerBatch());
      next.rehearse(groups.states(chosen));
    }
  }

  /** Passes groups on for a slice of time, and returns whether they are all gone. */
  private boolean drain() throws IOException {
    GroupTable groups = table.groups();
    int step = groups.groupsPerBatch();
    for (long end = Operator.sliceEnd(); passed < groups.size(); passed += chosen.size()) {
      if (System.nanoTime() - end > 0) {
        draining = true;
        return false;
      }
      chosen.selectRange(passed, Math.min(groups.size(), passed + step));
      next.add(groups.states(chosen));
    }
    table.clear();
    draining = false;
    passed = 0;
    rows = 0;
    return true;
  }

  @Override
  public boolean finish() throws IOException {
    return drain() && next.finish();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    // An attempt that has not finished its reload has nothing new, and its state stays as it was.
    boolean emptying = draining || (out.isLast() && table.groups().size() > 0 && table.isLoaded());
    while (emptying) {
      emptying = !drain();
    }
    table.save(out);
    next.save(out);
  }

  @Override
  public void close() throws IOException {
    table.close();
    next.close();
  }
}
