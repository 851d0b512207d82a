package dev.mayfly.operators.planner.joins;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.aggregate.FinalAggregation;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Consumer;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Stages;
import dev.mayfly.operators.row.Filter;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that most of a join's left rows have, and the right rows with those keys, where
 * the whole right side is too large to broadcast. Any set of keys gives the same answer, since both
 * sides are divided by the one committed list. The figures are in journal/joining-hot-keys.md.
 */
public final class HotKeys {
  /** A sample takes this part of each task that it visits. */
  private static final int SAMPLED_PARTS = 128;

  private static final int MOST_PLACES = 128;
  private static final long LEAST_PLACE_BYTES = 64 << 10;
  private static final long MOST_PLACE_BYTES = 32 << 20;

  /** The most tasks in a stage whose output every task of the left side reads. */
  private static final int MOST_TASKS = 16;

  /** Sampling, counting and picking the right rows each take a stage. */
  private static final int STAGES = 3;

  /** No sample is taken unless the left's shuffle would take this many times those stages. */
  private static final int WORTH_A_SAMPLE = 2;

  /** A right side whose estimate is over this part of a cheap exchange is seldom broadcast. */
  private static final int LARGE_PARTS = 4;

  /** Hot keys get this part of the room for tables, so that some is left for later joins. */
  private static final int ROOM_PARTS = 2;

  /**
   * The hot keys, each with a column that is true.
   *
   * @param rows all right rows with those keys
   * @param right the whole right side, for the other keys
   */
  record Found(Sent keys, long keysBytes, Sent rows, long rowsBytes, Sent right) {
    /** Adds columns to a flow, of which the last is true if the row's key is hot. */
    void mark(Flow flow, List<Integer> columns) {
      lookUp(Plan.JoinKind.LEFT, flow, columns, keys, keysBytes);
    }
  }

  /**
   * How to count the sample.
   *
   * @param least the rows that make a key hot, or zero if too few keys repeat
   * @param saving the seconds that hot keys may save
   */
  private record Counting(long least, double saving, int counters, int pickers)
      implements Serializable {}

  /** What the two tables take, or zeros if they are too large. */
  private record Tables(long keysBytes, long rowsBytes) implements Serializable {}

  private final Stages stages;
  private final Exchanges exchanges;
  private final Sizes sizes;
  private final Costs costs;
  private final long taskMemory;

  public HotKeys(Stages stages, Exchanges exchanges, Sizes sizes, Costs costs, long taskMemory) {
    this.stages = stages;
    this.exchanges = exchanges;
    this.sizes = sizes;
    this.costs = costs;
    this.taskMemory = taskMemory;
  }

  /** Call before the right side is measured, so that a sample can run beside it. */
  Search search(Plan.Join join, Flow left, List<Integer> keys, Consumer consumer) {
    Search search = new Search(join, left, keys, consumer);
    if (search.worthIt && sizes.bytes(join.right()) > costs.guessedBytes() / LARGE_PARTS) {
      search.sample();
    }
    return search;
  }

  /** The search for one join's hot keys. */
  final class Search {
    private final Flow left;
    private final List<Integer> keys;
    private final double shuffling;
    private final boolean worthIt;
    private @Nullable Sent sample;

    private Search(Plan.Join join, Flow left, List<Integer> keys, Consumer consumer) {
      this.left = left;
      this.keys = keys;
      int workers = Math.min(left.width(), sizes.slots());
      shuffling = (double) sizes.bytes(join.left()) * costs.perByte() / workers;
      // Rows that are written out, or grouped by these keys, are moved once in any case.
      boolean spared = consumer.sends() && !consumer.preferred().containsAll(keys);
      worthIt =
          exchanges.measures(
              spared
                  && join.strategy() == Plan.JoinStrategy.AUTO
                  && left.table().isPresent()
                  && left.width() > 1
                  && taskBytes() > placeBytes()
                  && sizes.bytes(join.left()) > sizes.bytes(join.right())
                  && shuffling > WORTH_A_SAMPLE * STAGES * costs.perStage());
    }

    /** Returns nothing if the keys are too even, or the hot ones' right rows are too many. */
    Optional<Found> find(Sent right, long rightBytes) {
      if (!worthIt) {
        return Optional.empty();
      }
      Sent sampled = sample();
      Counting counting = stages.decide(() -> counting(sampled, right, rightBytes));
      if (counting.least() == 0) {
        return Optional.empty();
      }
      Sent hot = count(sampled, counting);
      // Slots are idle now, and the later join is spared a request to every writer.
      Sent whole =
          right.producers() > 2 * MOST_TASKS ? exchanges.gatherSide(right, MOST_TASKS) : right;
      Flow picking = exchanges.share(List.of(right), counting.pickers()).unsplittable();
      lookUp(Plan.JoinKind.SEMI, picking, right.shuffle().keys(), hot, 0);
      Sent rows = exchanges.sendAnywhere(picking.named("pick rows with hot keys"), 0);
      List.of(hot, right, whole).forEach(each -> stages.keepMeasuring(each.stages()));
      Tables tables = stages.decide(() -> tables(hot, rows, right.side(), counting.saving()));
      return tables.keysBytes() == 0
          ? Optional.empty()
          : Optional.of(new Found(hot, tables.keysBytes(), rows, tables.rowsBytes(), whole));
    }

    private Sent sample() {
      if (sample == null) {
        Flow flow = left.repeatOn(left.table().orElseThrow().sample(places(), placeBytes()));
        flow.project(keys.stream().map(Plans.identity(flow.types())::get).toList());
        sample = exchanges.sendCounting(flow.named("sample keys"), MOST_TASKS);
      }
      return sample;
    }

    private int places() {
      return Math.min(left.width(), MOST_PLACES);
    }

    private long taskBytes() {
      return left.table().orElseThrow().weight() / left.width();
    }

    private long placeBytes() {
      return Math.clamp(taskBytes() / SAMPLED_PARTS, LEAST_PLACE_BYTES, MOST_PLACE_BYTES);
    }

    private long room() {
      return (PipelineTask.mostReserved(taskMemory) - left.reservedBytes()) / ROOM_PARTS;
    }

    private Counting counting(Sent sampled, Sent right, long rightBytes) {
      Measured seen = stages.measure(sampled);
      Measured other = stages.measure(right);
      // Keys that were met once or twice stand for the rows whose keys are not hot (Good-Turing).
      double saving = shuffling * (1 - 2 * seen.groups() / (double) Math.max(1, seen.rows()));
      int counters = tasksFor(seen);
      int pickers = tasksFor(other);
      double delay =
          (STAGES - 1) * costs.perStage() + intake(seen) / counters + intake(other) / pickers;
      if (seen.rows() == 0 || saving < Math.max(delay, shuffling / 3) || room() <= 0) {
        return new Counting(0, 0, 0, 0);
      }
      // A key's right row goes to every task, so it must have more left rows than there are tasks.
      double sampledPart =
          Math.min(
              1, (double) (places() * placeBytes()) / (double) left.table().orElseThrow().weight());
      double toPay = 1 + sampledPart * left.width();
      // Where keys are skewed, about one in 2n of those that were met was met n times or more.
      double bytesPerKey = 2 * (double) rightBytes / (double) Math.max(1, other.rows());
      double toFit = seen.groups() * bytesPerKey / (double) (2 * room());
      return new Counting((long) Math.ceil(Math.max(toPay, toFit)), saving, counters, pickers);
    }

    /** More tasks end sooner, but each costs every task of the left side a request. */
    private int tasksFor(Measured input) {
      double best = Math.sqrt(intake(input) / (left.width() * costs.perRequest()));
      return Math.clamp(Math.round(best), 1, Math.min(MOST_TASKS, sizes.slots()));
    }

    private Tables tables(Sent hot, Sent rows, JoinSpec.Side right, double saving) {
      Measured hotSize = stages.measure(hot);
      Measured rowsSize = stages.measure(rows);
      long keysBytes = hotSize.joinTableBytes(keysOf(hot));
      // Zero would stand for a table of unknown size.
      long rowsBytes = Math.max(1, rowsSize.joinTableBytes(right));
      return keysBytes + rowsBytes <= room() && intake(hotSize) + intake(rowsSize) < saving
          ? new Tables(keysBytes, rowsBytes)
          : new Tables(0, 0);
    }
  }

  private double intake(Measured size) {
    return costs.intake((double) size.bytes(), (double) size.rows());
  }

  private Sent count(Sent sample, Counting counting) {
    List<Type> keyTypes = sample.types();
    List<Expr> marked = Plans.concat(Plans.identity(keyTypes), List.of(Exprs.TRUE));
    Aggregation rows = Aggregation.of(Aggregation.Function.COUNT, Exprs.TRUE);
    Expr isHot =
        Exprs.compare(
            Expr.Comparison.GREATER_OR_EQUAL,
            new Expr.Column(keyTypes.size(), Type.BIGINT),
            Exprs.literal(counting.least()));
    List<Type> counted = Plans.concat(keyTypes, List.of(Type.BIGINT));
    Flow flow =
        exchanges
            .readEvenly(sample, counting.counters())
            .project(marked)
            .then(new FinalAggregation.Spec(new Grouping(keyTypes, List.of(rows), false)), counted)
            .then(new Filter.Spec(isHot), counted)
            .project(marked);
    return exchanges.sendAnywhere(flow.named("find hot keys").unsplittable(), 0);
  }

  private static JoinSpec.Side keysOf(Sent hot) {
    int[] columns = new int[hot.types().size() - 1];
    Arrays.setAll(columns, column -> column);
    return new JoinSpec.Side(hot.types(), columns);
  }

  /** Joins a flow with the hot keys. Null can be one of them, whatever the job's join does. */
  private static void lookUp(
      Plan.JoinKind kind, Flow flow, List<Integer> columns, Sent hot, long reservedBytes) {
    boolean[] nullSafe = new boolean[columns.size()];
    Arrays.fill(nullSafe, true);
    JoinSpec.Side side = new JoinSpec.Side(flow.types(), Plans.toArray(columns));
    Inlet inlet = Exchanges.inletAsItIs(hot, flow, true);
    flow.then(
        new JoinSpec(kind, side, keysOf(hot), nullSafe, null, inlet, reservedBytes),
        Plans.concat(flow.types(), kind.yieldsRight() ? hot.types() : List.of()));
  }
}
