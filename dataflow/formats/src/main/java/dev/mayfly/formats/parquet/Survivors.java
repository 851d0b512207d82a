package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.formats.file.Sieve;
import dev.mayfly.formats.value.BadValueException;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fills batches from one file's columns. Each test's columns are decoded for the rows that passed
 * the tests before it, and the other columns for the rows that passed them all.
 *
 * <p>Decoded or not, all columns that are awake move through their pages side by side. So bytes are
 * wanted in the order in which they were queued, and a checkpoint needs nothing from here.
 */
final class Survivors {
  private static final class Step {
    final int[] columns;
    final RowTest test;
    private @Nullable StoredDictionary judged;
    private boolean dropsJudged;

    Step(int[] columns, RowTest test) {
      this.columns = columns;
      this.test = test;
    }

    boolean drops(StoredDictionary dictionary) {
      if (!dictionary.equals(judged)) {
        judged = dictionary;
        dropsJudged = dictionary.isDroppedBy(test);
      }
      return dropsJudged;
    }
  }

  private final List<@Nullable FieldReader> columns;
  private final IntFunction<String> place;
  private final BitSet asleep;
  private final boolean canGoBack;
  private final Sieve sieve;
  private final Map<Sieve.Entry, Step> steps = new HashMap<>();

  /** The columns in the order of filling, so that no batch goes back once a nested one is read. */
  private final int[] flatFirst;

  /** Which columns the batch has. */
  private final boolean[] filled;

  /** Which flat columns' dictionaries wait for a row that needs them. */
  private final boolean[] waits;

  private Chosen chosen = Chosen.all(0);
  private int[] places = {};

  /** How many rows after the batch's a dictionary has ruled out. */
  private int hopeless;

  /**
   * Leaves out the tests of columns that it does not read, such as those that folders give.
   *
   * @param columns null for one that the file lacks
   * @param asleep the columns that stay at their group's start. It clears this once a row needs
   *     one.
   * @param place names a row, given its place among those that a batch covers
   */
  Survivors(
      List<@Nullable FieldReader> columns,
      List<String> names,
      Sieve sieve,
      BitSet asleep,
      IntFunction<String> place) {
    this.asleep = asleep;
    this.columns = columns;
    this.place = place;
    this.sieve = sieve;
    this.filled = new boolean[columns.size()];
    this.waits = new boolean[columns.size()];
    boolean allFlat = true;
    for (Sieve.Entry entry : sieve.entries()) {
      if (names.containsAll(entry.columns())) {
        int[] tested = new int[entry.columns().size()];
        for (int index = 0; index < tested.length; index++) {
          tested[index] = names.indexOf(entry.columns().get(index));
          allFlat &= isFlat(tested[index]);
        }
        steps.put(entry, new Step(tested, entry.test()));
      }
    }
    canGoBack = allFlat && !steps.isEmpty();
    Arrays.fill(waits, canGoBack);
    flatFirst =
        IntStream.concat(
                IntStream.range(0, filled.length).filter(this::isFlat),
                IntStream.range(0, filled.length).filter(index -> !isFlat(index)))
            .toArray();
  }

  /** Only such a column can be undone, and only such a one can make a batch go back. */
  private boolean isFlat(int index) {
    FieldReader column = columns.get(index);
    return column == null || column instanceof ColumnReader || column instanceof UnstoredReader;
  }

  /** The rows of the last batch, among those that it covered. */
  Chosen chosen() {
    return chosen;
  }

  /**
   * Decodes up to {@code most} of a group's rows {@code [first, end)}. Returns how many it covered,
   * which may be none, or more than it decoded.
   */
  int read(long first, long end, int most, Batch batch) throws IOException {
    if (!canGoBack) {
      asleep.clear();
    }
    chosen = Chosen.all(reach(first, (int) Math.min(most, end - first)));
    hopeless = 0;
    Arrays.fill(filled, false);
    if (chosen.among() > 0 && !(test(first, batch) && fillRest(first, batch))) {
      goBack(batch);
    } else if (hopeless > 0) {
      chosen = Chosen.none((int) Math.min(end - first, (long) chosen.among() + hopeless));
    }
    batch.setSize(chosen.count());
    return chosen.among();
  }

  private int reach(long first, int most) throws IOException {
    int count = most;
    for (int index = 0; index < filled.length; index++) {
      FieldReader column = columns.get(index);
      if (column != null && !asleep.get(index)) {
        if (!column.skipTo(first)) {
          return 0;
        }
        int rows =
            waits[index] && column instanceof ColumnReader flat
                ? flat.leftInPage()
                : column.available();
        count = Math.min(count, rows);
      }
    }
    return count;
  }

  private boolean test(long first, Batch batch) throws IOException {
    for (Sieve.Entry entry : sieve.nextOrder()) {
      Step step = steps.get(entry);
      if (step == null || chosen.count() == 0) {
        continue;
      }
      for (int column : step.columns) {
        if (!fill(column, first, batch)) {
          return false;
        }
      }
      batch.setSize(chosen.count());
      Chosen passed = step.test.choose(batch.select(step.columns));
      if (passed == null) {
        // A later test must not hide the row at fault.
        break;
      }
      entry.count(passed);
      if (!passed.isAll()) {
        narrow(passed, batch);
      }
      // Only an empty batch is a reason to look, so a scan that keeps rows never pays for this.
      if (passed.count() == 0
          && step.columns.length == 1
          && columns.get(step.columns[0]) instanceof ColumnReader flat
          && flat.rowsFromDictionary() > 0
          && step.drops(flat.dictionary())) {
        hopeless = flat.rowsFromDictionary();
      }
    }
    return true;
  }

  private void narrow(Chosen passed, Batch batch) {
    for (int column = 0; column < filled.length; column++) {
      if (filled[column]) {
        passed.keepIn(batch.column(column));
      }
    }
    if (chosen.isAll()) {
      places = places.length < passed.count() ? new int[passed.among()] : places;
      System.arraycopy(passed.places(), 0, places, 0, passed.count());
    } else {
      passed.keepIn(places);
    }
    chosen = new Chosen(chosen.among(), places, passed.count());
  }

  private boolean fillRest(long first, Batch batch) throws IOException {
    // This comes before any nested column is read, since that could not go back.
    if (chosen.count() > 0 && !asleep.isEmpty()) {
      return wake();
    }
    for (int column : flatFirst) {
      if (!fill(column, first, batch)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if the column's dictionary turns out to hold too much text for so many rows. */
  private boolean fill(int index, long first, Batch batch) throws IOException {
    if (filled[index]) {
      return true;
    }
    FieldReader column = columns.get(index);
    Vector out = batch.column(index);
    int count = chosen.count();
    if (asleep.get(index)) {
      return count == 0 || wake();
    }
    if (count > 0 && column instanceof ColumnReader flat && flat.available() < count) {
      waits[index] = false;
      return false;
    }
    filled[index] = true;
    try {
      if (column == null) {
        for (int row = 0; row < count; row++) {
          out.appendNull();
        }
      } else if (chosen.isAll()) {
        column.read(count, out);
      } else {
        column.readSome(first, chosen, out);
      }
    } catch (BadValueException e) {
      int row = count == 0 ? 0 : chosen.place(Math.min(count - 1, out.size()));
      throw new BadInputException(place.apply(row) + ": " + e.getMessage());
    }
    return true;
  }

  /** Returns false, so that the batch is undone while those columns catch up. */
  private boolean wake() {
    asleep.clear();
    return false;
  }

  /** Undoes a batch, so that the next step can take a shorter one. */
  private void goBack(Batch batch) throws IOException {
    for (int column = 0; column < filled.length; column++) {
      if (filled[column] && columns.get(column) instanceof ColumnReader flat) {
        flat.goBack(chosen.among());
      }
    }
    batch.clear();
    chosen = Chosen.all(0);
  }
}
