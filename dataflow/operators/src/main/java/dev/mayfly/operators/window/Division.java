package dev.mayfly.operators.window;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.Share;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.sort.BatchSort;
import dev.mayfly.operators.sort.RowOrder;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/**
 * A window whose sorted rows are divided into ranges, one for each task. The tasks first tell one
 * another of their {@link RangeEnds}, in notes. A note is one of the rows, its range's number, its
 * {@link Note kind}, and the states of the totals that it stands for.
 *
 * @param sorting the keys, the window's order and its ties
 */
public record Division(Window.Spec window, List<SortKey> sorting, Reach reach)
    implements Serializable {
  /** What a note stands for. */
  enum Note {
    /** Only itself. */
    ROW,
    /** The rows of its partition in that range, whose first or last partition that is. */
    PARTITION,
    /** Its peers in that range, which come first or last there. */
    PEERS
  }

  /**
   * A column after the rows' own, which is false in the rows that are borrowed from other ranges.
   */
  public static Expr.Column mark(List<Type> types) {
    return new Expr.Column(types.size(), Type.BOOLEAN);
  }

  /** A number for the task's range, which is greater for later rows. */
  static int rangeOf(Setup setup) throws IOException {
    return Share.decode(setup.context().payload()).buckets().from();
  }

  public List<Type> noteTypes() {
    List<Type> types = new ArrayList<>(window.types());
    types.addAll(List.of(Type.INTEGER, Type.INTEGER));
    types.addAll(stateTypes(reach.totals()));
    return types;
  }

  int rangeColumn() {
    return window.types().size();
  }

  int kindColumn() {
    return rangeColumn() + 1;
  }

  int stateColumn(int total) {
    return kindColumn() + 1 + stateTypes(reach.totals().subList(0, total)).size();
  }

  private static List<Type> stateTypes(List<WindowCall.Aggregate> totals) {
    return new Grouping(
            List.of(), totals.stream().map(WindowCall.Aggregate::aggregation).toList(), true)
        .stateTypes();
  }

  /** Compares the partitions of two rows or notes, and for {@code PEERS} their order too. */
  int compare(Note kind, Batch left, int leftRow, Batch right, int rightRow) {
    int keys = window.keys().size() + (kind == Note.PEERS ? window.order().size() : 0);
    int order = 0;
    for (int at = 0; order == 0 && at < keys; at++) {
      SortKey key = sorting.get(at);
      order =
          RowOrder.compare(
              key, left.column(key.column()), leftRow, right.column(key.column()), rightRow);
    }
    return order;
  }

  /** So many of the first and of the last of some rows, in order, and none twice. */
  Batch ends(Batch rows, int first, int last) {
    int[] sorted = BatchSort.sort(rows, sorting);
    int front = Math.min(first, sorted.length);
    Batch ends = rows.emptyCopy();
    ends.appendRows(rows, sorted, 0, front);
    ends.appendRows(rows, sorted, Math.max(front, sorted.length - last), sorted.length);
    return ends;
  }
}
