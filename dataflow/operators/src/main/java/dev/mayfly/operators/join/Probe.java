package dev.mayfly.operators.join;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One batch of left rows on its way through a join table. It can pause at any pair of rows. */
final class Probe {
  /** As {@link #link}: the current row's chain has not been entered. */
  private static final int UNSTARTED = -2;

  private final JoinSpec spec;
  private final JoinTable.Lookup lookup = new JoinTable.Lookup();

  /** The candidate pairs that {@link #pair} found. */
  final Selection leftRows = new Selection();

  final Selection rightRows = new Selection();

  private Batch rows;

  /** For each row, 1 if it has matched, in this chunk or an earlier one. */
  private final Vector matched = new Vector(Type.BOOLEAN);

  private int @Nullable [] chains;

  /** Whether any pairs of these rows fit in a batch, so that their bytes need no counting. */
  private boolean pairsAreSmall;

  private long[] hits = {};
  private int row;
  private int link = UNSTARTED;

  Probe(JoinSpec spec, Setup setup) throws IOException {
    this.spec = spec;
    this.rows = Operator.NOTHING;
    if (setup.saved() != null) {
      resume(setup.rows(flaggedTypes(spec)));
      row = setup.saved().readInt();
      link = setup.saved().readInt();
    }
  }

  void save(StateWriter out) throws IOException {
    out.writeRows(flagged(), 0);
    out.writeInt(row);
    out.writeInt(link);
  }

  /** The left columns, and then whether the row has matched. */
  static List<Type> flaggedTypes(JoinSpec spec) {
    List<Type> types = new ArrayList<>(spec.left().types());
    types.add(Type.BOOLEAN);
    return types;
  }

  Batch rows() {
    return rows;
  }

  long[] matched() {
    return matched.longs();
  }

  /** The rows with their flags, as {@link #resume} takes them. */
  Batch flagged() {
    Vector[] columns = new Vector[rows.width() + 1];
    Arrays.setAll(columns, column -> column < rows.width() ? rows.column(column) : matched);
    return new Batch(columns, rows.size());
  }

  /** Starts on rows of which none has matched. */
  void start(Batch batch) {
    rows = batch;
    matched.resize(batch.size());
    Arrays.fill(matched.longs(), 0, batch.size(), 0);
    chains = null;
    row = 0;
    link = UNSTARTED;
  }

  void resume(Batch flagged) {
    int width = flagged.width() - 1;
    Vector[] columns = new Vector[width];
    Arrays.setAll(columns, flagged::column);
    start(new Batch(columns, flagged.size()));
    System.arraycopy(flagged.column(width).longs(), 0, matched.longs(), 0, flagged.size());
  }

  /** Whether every pair has been found. */
  boolean isExhausted() {
    return row == rows.size();
  }

  /** Finds the next pairs with equal keys, as many as make a batch of a moderate size. */
  void pair(JoinTable table) {
    // Measuring the left rows copies text that was only picked, so it is done only if they repeat.
    boolean leftRepeats = !table.hasUniqueKeys();
    if (chains == null) {
      chains = findChains(table);
      long longestPair = table.longestRow() + (leftRepeats ? JoinTable.longestRow(rows) : 0);
      pairsAreSmall = longestPair * Batch.ROWS <= Batch.BYTES;
    }
    leftRows.clear(Batch.ROWS);
    rightRows.clear(Batch.ROWS);
    boolean oneMatchDecides = !spec.kind().yieldsRight();
    boolean everyPairMatches = spec.condition() == null;
    long[] flags = matched.longs();
    if (oneMatchDecides && everyPairMatches) {
      flagAll(chains);
      return;
    }
    if (table.hasUniqueKeys()
        && !oneMatchDecides
        && row == 0
        && link == UNSTARTED
        && pairsAreSmall
        && rows.size() <= Batch.ROWS) {
      pairAll(chains, everyPairMatches ? 1 : 0);
      return;
    }
    long bytes = 0;
    for (; row < rows.size(); row++, link = UNSTARTED) {
      link = link == UNSTARTED ? chains[row] : link;
      for (;
          link != JoinTable.END && !(oneMatchDecides && flags[row] != 0);
          link = table.next(link)) {
        if (leftRows.size() == Batch.ROWS || bytes >= Batch.BYTES) {
          return;
        }
        if (!pairsAreSmall) {
          bytes += table.bytesOf(table.row(link)) + (leftRepeats ? rows.bytesOf(row) : 0);
        }
        leftRows.add(row);
        rightRows.add(table.row(link));
        flags[row] |= everyPairMatches ? 1 : 0;
      }
    }
  }

  /** Where a match is all that counts, no pair is needed. */
  private void flagAll(int[] found) {
    long[] flags = matched.longs();
    for (int index = 0; index < rows.size(); index++) {
      flags[index] |= ~(long) found[index] >>> 63;
    }
    row = rows.size();
  }

  /** The common case, with no branch: each row has one pair at most, and they all fit. */
  private void pairAll(int[] found, int flag) {
    long[] flags = matched.longs();
    hits = hits.length < rows.size() ? new long[rows.size()] : hits;
    for (int index = 0; index < rows.size(); index++) {
      hits[index] = ~(long) found[index] >>> 63;
      flags[index] |= hits[index] & flag;
    }
    leftRows.selectWhere(hits, 1, rows.size());
    int[] left = leftRows.rows();
    for (int index = 0; index < leftRows.size(); index++) {
      rightRows.add(found[left[index]]);
    }
    row = rows.size();
    link = UNSTARTED;
  }

  private int[] findChains(JoinTable table) {
    Batch keys = rows.select(spec.left().keys());
    int[] found = table.chains(keys, lookup);
    for (int key = 0; key < keys.width(); key++) {
      boolean[] nulls = spec.nullSafe()[key] ? null : keys.column(key).nulls();
      for (int index = 0; nulls != null && index < keys.size(); index++) {
        found[index] = nulls[index] ? JoinTable.END : found[index];
      }
    }
    return found;
  }
}
