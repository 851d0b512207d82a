package dev.mayfly.operators.window;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the nearest rows of other ranges before and after a range's sorted rows, and adds the {@link
 * Division#mark}. It also knows those ranges' totals of the partitions that may reach into this
 * one.
 */
public final class Neighbours implements Operator {
  /** What the planner ships. */
  public record Spec(Division division, Inlet notes) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Neighbours(this, input, setup);
    }
  }

  /** The window itself, which must come straight after. Its calls are null in the borrowed rows. */
  public record WindowSpec() implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      Neighbours neighbours = (Neighbours) input.itself();
      Window.Spec whole = neighbours.division.window();
      List<Type> marked = Stream.concat(whole.types().stream(), Stream.of(Type.BOOLEAN)).toList();
      return new Window(
          new Window.Spec(marked, whole.keys(), whole.order(), whole.calls()),
          input,
          setup,
          neighbours);
    }

    @Override
    public boolean needsMemory() {
      return true;
    }
  }

  /** The ranges before this one, or those after it. */
  private final class Side {
    private final int direction;

    /** The notes of the totals of its nearest partition, and of its nearest peers. */
    private final Batch partition = new Batch(division.noteTypes());

    private final Batch peers = new Batch(division.noteTypes());

    private Batch rows = new Batch(division.window().types());

    Side(int direction) {
      this.direction = direction;
    }

    void take(Batch notes, int range) {
      for (int row = 0; row < notes.size(); row++) {
        if (Long.signum(notes.column(division.rangeColumn()).getLong(row) - range) != direction) {
          continue;
        }
        Division.Note kind =
            Division.Note.values()[(int) notes.column(division.kindColumn()).getLong(row)];
        if (kind == Division.Note.ROW) {
          rows.appendRange(notes, row, row + 1);
        } else {
          takeTotals(kind, notes, row);
        }
      }
      Reach reach = division.reach();
      rows =
          direction < 0
              ? division.ends(rows, 0, reach.before())
              : division.ends(rows, reach.after(), 0);
    }

    private Batch totals(Division.Note kind) {
      return kind == Division.Note.PEERS ? peers : partition;
    }

    private void takeTotals(Division.Note kind, Batch notes, int row) {
      Batch totals = totals(kind);
      int distance =
          totals.size() == 0
              ? 0
              : direction * Integer.signum(division.compare(kind, notes, row, totals, 0));
      if (distance < 0) {
        totals.clear();
      }
      if (distance <= 0) {
        totals.appendRange(notes, row, row + 1);
      }
    }

    /** The notes of the totals that it has of a row's partition or peers, or null if none. */
    @Nullable Batch totalsOf(Division.Note kind, Tape.Cursor member) {
      Batch totals = totals(kind);
      return totals.size() > 0
              && division.compare(kind, member.batch(), member.row(), totals, 0) == 0
          ? totals
          : null;
    }
  }

  private final Division division;
  private final Operator input;
  private final Side before;
  private final Side after;
  private final Vector marks = new Vector(Type.BOOLEAN);

  /** How many of the two sides' rows it has yielded. */
  private long sidesYielded;

  private Neighbours(Spec spec, Operator input, Setup setup) throws IOException {
    this.division = spec.division();
    this.input = input;
    this.before = new Side(-1);
    this.after = new Side(1);
    this.sidesYielded = Computation.savedNumber(setup);
    int range = Division.rangeOf(setup);
    spec.notes()
        .read(
            setup,
            division.noteTypes(),
            notes -> {
              before.take(notes, range);
              after.take(notes, range);
            });
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeLong(sidesYielded);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch own = sidesYielded == 1 ? input.next(wanted) : null;
    if (own != null) {
      return marked(own, 1);
    }
    return sidesYielded == 2 ? null : marked((sidesYielded++ == 0 ? before : after).rows, 0);
  }

  private Batch marked(Batch rows, int mark) {
    marks.resize(rows.size());
    Arrays.fill(marks.longs(), 0, rows.size(), mark);
    return rows.with(marks);
  }

  /** Whether one of the rows that it yielded is of the range itself. */
  static boolean isOwn(Tape.Cursor row) {
    return row.column(row.batch().width() - 1).getLong(row.row()) != 0;
  }

  /** The call as an aggregate that needs other ranges' totals, or null if it is none. */
  WindowCall.@Nullable Aggregate asTotal(WindowCall call) {
    return Reach.asTotal(call, Division.mark(division.window().types()));
  }

  /** Computes such an aggregate. */
  Computation total(WindowCall.Aggregate call, Frame frame, Partition partition, Setup setup)
      throws IOException {
    int column = division.stateColumn(division.reach().totals().indexOf(call));
    WindowCall.Edge end = call.frame().end();
    Tape.Cursor row = partition.current();
    Supplier<@Nullable Batch> none = () -> null;
    return new CarriedTotal(
        call.aggregation(),
        frame,
        partition,
        setup,
        new CarriedTotal.Others(
            column,
            () -> before.totalsOf(Division.Note.PARTITION, row),
            end.equals(WindowCall.Edge.LAST)
                ? () -> after.totalsOf(Division.Note.PARTITION, row)
                : end.equals(new WindowCall.Peers(true))
                    ? () -> after.totalsOf(Division.Note.PEERS, row)
                    : none,
            Reach.countsRowsBeforePeers(call)
                ? () -> before.totalsOf(Division.Note.PEERS, row)
                : none));
  }

  @Override
  public String place(int row) {
    return "the input of a window";
  }
}
