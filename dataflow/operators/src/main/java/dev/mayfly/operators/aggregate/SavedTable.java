package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Spool;
import dev.mayfly.operators.state.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.BitSet;
import java.util.Objects;

/**
 * A group table that is checkpointed as changes: each checkpoint appends the groups that changed to
 * a journal, whose replay gives every group the number that it had.
 */
final class SavedTable implements Closeable {
  /** The journal is written afresh when it has this many entries for each group. */
  private static final int MAX_ENTRIES_PER_GROUP = 3;

  private static final int MAX_PIECES = 256;

  private final Grouping grouping;
  private final Blocks codec = new Blocks();
  private final BitSet changed = new BitSet();
  private final Spool journal;
  private final Spool replaying;
  private final Batch entry;
  private long entries;

  /** How many groups the journal has. The others need no mark in {@link #changed}. */
  private int journaled;

  private GroupTable table;

  SavedTable(Grouping grouping, Setup setup) throws IOException {
    this.grouping = grouping;
    this.table = new GroupTable(grouping);
    this.entry = new Batch(grouping.stateTypes());
    this.journal = setup.spool(setup.memory() / 2);
    this.replaying = journal.copy();
  }

  /** Replays a little of the journal. Until this returns true, only {@link #save} may be called. */
  boolean reload() throws IOException {
    for (long end = Operator.sliceEnd(); !replaying.isEmpty() && System.nanoTime() - end < 0; ) {
      codec.decode(Objects.requireNonNull(replaying.poll()), entry);
      table.overwrite(entry);
      entries += entry.size();
      journaled = table.size();
    }
    return isLoaded();
  }

  boolean isLoaded() {
    return replaying.isEmpty();
  }

  /** The groups, to read. */
  GroupTable groups() {
    return table;
  }

  void add(Batch input, boolean areStates) {
    int[] groups = table.add(input, areStates);
    int rows = Accumulator.isOneGroup(groups, input.size()) ? 1 : input.size();
    for (int row = 0; journaled > 0 && row < rows; row++) {
      changed.set(groups[row]);
    }
  }

  void addEmptyGroup() {
    table.addEmptyGroup();
    changed.set(0);
  }

  void clear() throws IOException {
    table = new GroupTable(grouping);
    journaled = 0;
    changed.clear();
    journal.clear();
    entries = 0;
  }

  void save(StateWriter out) throws IOException {
    changed.set(journaled, table.size());
    journaled = table.size();
    if (!changed.isEmpty()
        && (entries + changed.cardinality() > (long) MAX_ENTRIES_PER_GROUP * table.size()
            || journal.pieces() > MAX_PIECES)) {
      journal.clear();
      entries = 0;
      changed.set(0, table.size());
    }
    Selection groups = new Selection();
    for (int first = changed.nextSetBit(0);
        first >= 0;
        first = changed.nextSetBit(groups.rows()[groups.size() - 1] + 1)) {
      groups.clear(Batch.ROWS);
      for (int group = first;
          group >= 0 && groups.size() < Batch.ROWS;
          group = changed.nextSetBit(group + 1)) {
        groups.add(group);
      }
      table.keepFitting(groups);
      journal.add(codec.encode(table.states(groups, entry), 0));
      entries += groups.size();
    }
    changed.clear();
    journal.save(out);
  }

  @Override
  public void close() throws IOException {
    replaying.close();
  }
}
