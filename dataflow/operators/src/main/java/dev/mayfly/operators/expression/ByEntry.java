package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Dictionary;
import org.jspecify.annotations.Nullable;

/**
 * Applies a function of one string and constants once to each entry of the dictionary that the
 * strings come from, instead of to each row.
 */
final class ByEntry {
  private static final int MOST_ENTRIES = 1 << 16;

  /** By how many bytes the results may outgrow their entries. */
  private static final int MOST_GROWTH = 8 << 20;

  private final ScalarFunction function;
  private final Evaluator[] operands;
  private final int varying;
  private @Nullable Dictionary dictionary;

  /**
   * The result for each entry, unless they are too large, or one fails that perhaps no row uses.
   */
  private @Nullable Dictionary results;

  /** The work goes by rows until they have cost as much as all of the entries would. */
  private long rowsToGo;

  private ByEntry(ScalarFunction function, Evaluator[] operands, int varying) {
    this.function = function;
    this.operands = operands;
    this.varying = varying;
  }

  /** Returns null unless exactly one operand is no constant. */
  static @Nullable ByEntry of(ScalarFunction function, Evaluator[] operands) {
    int varying = 0;
    int count = 0;
    for (int index = 0; index < operands.length; index++) {
      if (!(operands[index] instanceof Constant)) {
        varying = index;
        count++;
      }
    }
    return count == 1 ? new ByEntry(function, operands, varying) : null;
  }

  /** Fills the empty result, or returns false if the function must be applied to each row. */
  boolean apply(Vector[] arguments, int rows, Vector result) {
    Vector strings = arguments[varying];
    if (!(strings.source() instanceof Dictionary given) || given.entries().size() > MOST_ENTRIES) {
      return false;
    }
    if (!given.equals(dictionary)) {
      dictionary = given;
      results = null;
      rowsToGo = Math.max(1, given.entries().size() - Batch.ROWS);
    }
    if (rowsToGo > 0) {
      rowsToGo -= rows;
      results = rowsToGo > 0 ? null : applyToEntries(given.entries(), new Vector(result.type()));
    }
    if (results != null && result.isText()) {
      result.pick(results, strings.picks(), rows);
    } else if (results != null) {
      results.appendTo(result, strings.picks(), rows);
    }
    return results != null;
  }

  private @Nullable Dictionary applyToEntries(Vector entries, Vector out) {
    long constantBytes = 0;
    for (Evaluator operand : operands) {
      constantBytes += operand instanceof Constant constant ? constant.bytes() : 0;
    }
    int step = Math.clamp(Batch.BYTES / (constantBytes + 1), 1, Batch.ROWS);
    try {
      for (int from = 0; from < entries.size(); from += step) {
        Vector some = new Vector(entries.type());
        some.appendRange(entries, from, Math.min(entries.size(), from + step));
        out.appendRange(applyTo(some, new Vector(out.type())), 0, some.size());
        if (out.usedBytes() > entries.usedBytes() + MOST_GROWTH) {
          return null;
        }
      }
      return new Dictionary(out);
    } catch (ArithmeticException e) {
      return null;
    }
  }

  private Vector applyTo(Vector entries, Vector out) {
    Vector[] arguments = new Vector[operands.length];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] =
          operands[index] instanceof Constant constant
              ? constant.repeated(entries.size())
              : entries;
    }
    function.apply(arguments, entries.size(), out);
    return out;
  }
}
