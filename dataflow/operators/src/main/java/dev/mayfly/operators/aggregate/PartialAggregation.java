package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;

/**
 * Aggregates before an exchange. It passes its groups on when it is full, at the end, and at each
 * checkpoint, so it has no large state and no attempt restores a table.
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

  /**
   * A new worker needs its core for its first seconds, and so do those that started beside it. So
   * rehearsals wait for this part of the task, or for this many rows.
   */
  private static final double PART_BEFORE_REHEARSALS = 0.4;

  private static final long ROWS_BEFORE_REHEARSALS = 10_000_000;

  /** Enough for the JVM to compile what they run, and so far apart that the link stays busy. */
  private static final int REHEARSALS = 400;

  private static final int BATCHES_PER_REHEARSAL = 4;

  /** Fewer groups do not repay a new table, even if their keys have ended. */
  private static final int LEAST_PASSED_GROUPS = 1 << 12;

  private static final int MOST_EXPECTED_GROUPS = 1 << 16;

  /** A table this small is saved instead, or its few groups would be sent on again and again. */
  private static final long MOST_SAVED_BYTES = 1 << 20;

  /** Sends partial states to {@code next}. */
  public record Spec(Grouping grouping, Sink.Spec next) implements Sink.Spec {
    @Override
    public Sink open(Setup setup) throws IOException {
      return new PartialAggregation(this, setup);
    }
  }

  private final Grouping grouping;
  private final Sink next;
  private final long memory;

  /** A merger has no time to spare, and its worker has most likely written groups before. */
  private final boolean merges;

  private final Selection chosen = new Selection();

  private final Bypass bypass;

  private GroupTable table;
  private long rows;
  private int batches;
  private boolean isUnderWay;
  private int mostGroups = Integer.MAX_VALUE;

  /** Whether groups are being passed on, and how many have been. */
  private boolean draining;

  private int passed;

  /** The next table will probably hold as many as this one, if its keys had ended. */
  private int nextGroups;

  private PartialAggregation(Spec spec, Setup setup) throws IOException {
    this.grouping = spec.grouping();
    this.table = new GroupTable(grouping);
    Batch saved = setup.rows(grouping.stateTypes());
    while (saved.size() > 0) {
      table.overwrite(saved);
      saved = setup.rows(grouping.stateTypes());
    }
    this.next = spec.next().open(setup);
    this.bypass = new Bypass(spec.grouping(), next);
    this.merges = spec.grouping().fromStates();
    this.memory = (long) (PEAK_SHARES * (double) setup.memory());
  }

  @Override
  public boolean prepare() throws IOException {
    return next.prepare() && (!draining || drain());
  }

  @Override
  public void add(Batch given) throws IOException {
    Batch batch = bypass.divert(given);
    if (batch.size() == 0) {
      return;
    }
    int before = table.size();
    table.add(batch);
    rows += batch.size();
    int groups = table.size();
    bypass.added(batch.size(), groups - before);
    rehearse();
    draining = groups > mostGroups || !table.makeRoomWithin(memory) || table.hasAFullGroup();
    // A table that was restored has groups from rows that were not counted.
    if (draining && rows >= groups && (double) rows < WORTHWHILE_ROWS * groups) {
      mostGroups = CACHED_GROUPS;
    }
  }

  @Override
  public void reached(double part) {
    isUnderWay |= part >= PART_BEFORE_REHEARSALS || rows >= ROWS_BEFORE_REHEARSALS;
  }

  @Override
  public void keysEnded() {
    if (table.size() >= LEAST_PASSED_GROUPS) {
      draining = true;
      nextGroups = Math.min(table.size(), MOST_EXPECTED_GROUPS);
    }
  }

  /** Now and then shows the next sink some groups, once there are enough to keep it busy. */
  private void rehearse() throws IOException {
    if (isUnderWay
        && !merges
        && !grouping.grows()
        && table.size() > REHEARSED_GROUPS
        && batches < REHEARSALS * BATCHES_PER_REHEARSAL
        && batches++ % BATCHES_PER_REHEARSAL == 0) {
      table.choose(chosen, 0, Batch.ROWS);
      next.rehearse(table.states(chosen));
    }
  }

  /** Passes groups on for a slice of time, and returns whether they are all gone. */
  private boolean drain() throws IOException {
    for (long end = Operator.sliceEnd(); passed < table.size(); passed += chosen.size()) {
      if (System.nanoTime() - end > 0) {
        draining = true;
        return false;
      }
      table.choose(chosen, passed, Batch.ROWS);
      next.add(table.states(chosen));
    }
    table = new GroupTable(grouping);
    if (nextGroups > 0) {
      table.expect(nextGroups);
      nextGroups = 0;
    }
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
    boolean emptying = draining || table.usedBytes() > Math.min(MOST_SAVED_BYTES, memory / 16);
    while (emptying) {
      emptying = !drain();
    }
    // An empty batch ends the groups.
    int from = 0;
    do {
      table.choose(chosen, from, Batch.ROWS);
      out.writeRows(table.states(chosen), 0);
      from += chosen.size();
    } while (chosen.size() > 0);
    next.save(out);
  }

  @Override
  public void close() throws IOException {
    next.close();
  }
}
