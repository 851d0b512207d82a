package dev.mayfly.operators.window;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.WindowCall;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a window's calls need of the rows beyond a range, if tasks share its partitions by ranges.
 *
 * @param before how many of the nearest earlier rows they read
 * @param after the same for later rows
 * @param totals the aggregates whose frames start with the partition
 * @param needsPeers whether rows that tie in the window's order must be in one range
 */
public record Reach(int before, int after, List<WindowCall.Aggregate> totals, boolean needsPeers)
    implements Serializable {
  /** Each task reads this many rows from both ends of every range, at most. */
  private static final int MOST_ROWS = 100;

  private static final WindowCall.Edge BEFORE_PEERS = new WindowCall.Peers(false);

  /**
   * Returns nothing if some call needs more.
   *
   * @param mark a column that is never null
   */
  public static Optional<Reach> of(List<WindowCall> calls, Expr.Column mark) {
    long before = 0;
    long after = 0;
    List<WindowCall.Aggregate> totals = new ArrayList<>();
    boolean peers = false;
    for (WindowCall call : calls) {
      WindowCall.Aggregate total = asTotal(call, mark);
      if (total != null) {
        totals.add(total);
        peers |= total.frame().end().equals(BEFORE_PEERS) && !countsRowsBeforePeers(total);
      } else if (picksTheLastPeer(call)) {
        peers = true;
      } else if (rowsRead(call)
          instanceof WindowCall.Frame(WindowCall.Rows start, WindowCall.Rows end)) {
        before = Math.max(before, -start.offset());
        after = Math.max(after, end.offset() - 1);
      } else {
        return Optional.empty();
      }
    }
    return Math.max(before, after) > MOST_ROWS
        ? Optional.empty()
        : Optional.of(new Reach((int) before, (int) after, totals, peers));
  }

  /** The call as an aggregate that has all rows of each other range or none, or else null. */
  static WindowCall.@Nullable Aggregate asTotal(WindowCall call, Expr.Column mark) {
    WindowCall counted =
        call instanceof WindowCall.Size(WindowCall.Frame frame)
            ? new WindowCall.Aggregate(frame, Aggregation.of(Aggregation.Function.COUNT, mark))
            : call;
    return counted instanceof WindowCall.Aggregate total
            && total.frame().start().equals(WindowCall.Edge.FIRST)
            && (total.frame().end() instanceof WindowCall.Peers
                || List.of(new WindowCall.Rows(0), new WindowCall.Rows(1), WindowCall.Edge.LAST)
                    .contains(total.frame().end()))
        ? total
        : null;
  }

  private static WindowCall.@Nullable Frame rowsRead(WindowCall call) {
    return switch (call) {
      case WindowCall.Pick pick -> rowsRead(pick);
      case WindowCall.Size size -> size.frame();
      case WindowCall.PickNotNull pick -> pick.frame();
      case WindowCall.Aggregate aggregate -> aggregate.frame();
      case WindowCall.DenseRank _, WindowCall.Distinct _, WindowCall.Concatenation _ -> null;
    };
  }

  /** A lag and a lead have frames without end, but look only at the near one. */
  private static WindowCall.Frame rowsRead(WindowCall.Pick pick) {
    WindowCall.Frame frame = pick.frame();
    if (pick.position() == -1
        && frame.end() instanceof WindowCall.Rows(long end)
        && end <= 1
        && frame.start().equals(WindowCall.Edge.FIRST)) {
      return new WindowCall.Frame(new WindowCall.Rows(end - 1), frame.end());
    }
    if (pick.position() == 0
        && frame.start() instanceof WindowCall.Rows(long start)
        && start >= 0
        && frame.end().equals(WindowCall.Edge.LAST)) {
      return new WindowCall.Frame(frame.start(), new WindowCall.Rows(start + 1));
    }
    return frame;
  }

  /** Whether the notes must total the peers at each end of a range. */
  boolean totalsPeers() {
    return totals.stream().anyMatch(total -> total.frame().end() instanceof WindowCall.Peers);
  }

  /** As a rank does. The peers in earlier ranges can be taken off a count, but off no extreme. */
  static boolean countsRowsBeforePeers(WindowCall.Aggregate total) {
    return total.frame().end().equals(BEFORE_PEERS)
        && total.aggregation().function() == Aggregation.Function.COUNT;
  }

  private static boolean picksTheLastPeer(WindowCall call) {
    return call instanceof WindowCall.Pick pick
        && pick.position() == -1
        && pick.frame()
            .equals(new WindowCall.Frame(WindowCall.Edge.FIRST, new WindowCall.Peers(true)));
  }
}
