package dev.mayfly.operators.window;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.aggregate.MovingAggregate;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a range's rows in any order, and yields the notes that other ranges need of them. */
public final class RangeEnds implements Operator {
  /** What the planner ships. */
  public record Spec(Division division) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new RangeEnds(division, input, setup);
    }
  }

  /** The totals of the first or of the last partition so far, or of its peers. */
  private final class Outermost {
    private final Division.Note kind;
    private final int direction;

    /** One of its rows, once there is any. */
    private final Batch sample;

    private final List<MovingAggregate> totals = new ArrayList<>();

    Outermost(Division.Note kind, int direction, Setup setup) throws IOException {
      this.kind = kind;
      this.direction = direction;
      this.sample = setup.rows(division.window().types());
      for (WindowCall.Aggregate total : division.reach().totals()) {
        totals.add(MovingAggregate.growing(total.aggregation(), setup));
      }
    }

    void save(StateWriter out) throws IOException {
      out.writeRows(sample, 0);
      for (MovingAggregate total : totals) {
        total.save(out);
      }
    }

    void add(Batch batch, int row) {
      int order =
          sample.size() == 0
              ? 1
              : direction * Integer.signum(division.compare(kind, batch, row, sample, 0));
      if (order > 0) {
        sample.clear();
        sample.appendRange(batch, row, row + 1);
        totals.forEach(MovingAggregate::clear);
      }
      for (int at = 0; order >= 0 && at < totals.size(); at++) {
        Expr.Column value =
            (Expr.Column) division.reach().totals().get(at).aggregation().argument();
        if (value.index() < batch.width()) {
          totals.get(at).add(batch.column(value.index()), row);
        } else {
          totals.get(at).add(mark, 0);
        }
      }
    }

    /** Notes a row. Its states count only if it stands for them. */
    void note(Batch rows, int row, Division.Note as, Batch notes) {
      for (int column = 0; column < rows.width(); column++) {
        notes.column(column).appendFrom(rows.column(column), row);
      }
      notes.column(division.rangeColumn()).appendLong(range);
      notes.column(division.kindColumn()).appendLong(as.ordinal());
      for (int at = 0; at < totals.size(); at++) {
        totals.get(at).writeState(notes, division.stateColumn(at));
      }
      notes.setSize(notes.size() + 1);
    }
  }

  private final Division division;
  private final Operator input;
  private final int range;

  /** The first and then the last of each kind that is needed. */
  private final List<Outermost> outermost = new ArrayList<>();

  /** Stands for the {@link Division#mark} of any row. */
  private final Vector mark = new Vector(Type.BOOLEAN);

  private Batch ends;
  private boolean noted;

  private RangeEnds(Division division, Operator input, Setup setup) throws IOException {
    this.division = division;
    this.input = input;
    this.mark.appendLong(1);
    this.range = Division.rangeOf(setup);
    for (Division.Note kind : List.of(Division.Note.PARTITION, Division.Note.PEERS)) {
      if (kind == Division.Note.PARTITION || division.reach().totalsPeers()) {
        outermost.add(new Outermost(kind, -1, setup));
        outermost.add(new Outermost(kind, 1, setup));
      }
    }
    this.ends = setup.rows(division.window().types());
    this.noted = setup.saved() != null && setup.saved().readBoolean();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    for (Outermost each : outermost) {
      each.save(out);
    }
    out.writeRows(ends, 0);
    out.writeBoolean(noted);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(Batch.ROWS);
    if (batch == null) {
      return noted || outermost.getFirst().sample.size() == 0 ? null : notes();
    }
    for (Outermost each : outermost) {
      for (int row = 0; row < batch.size(); row++) {
        each.add(batch, row);
      }
    }
    Reach reach = division.reach();
    if (batch.size() > 0 && reach.before() + reach.after() > 0) {
      ends.appendRange(batch, 0, batch.size());
      ends = division.ends(ends, reach.after(), reach.before());
    }
    return NOTHING;
  }

  private Batch notes() {
    Batch notes = new Batch(division.noteTypes());
    for (int at = 0; at < outermost.size(); at += 2) {
      Outermost first = outermost.get(at);
      Outermost last = outermost.get(at + 1);
      first.note(first.sample, 0, first.kind, notes);
      if (division.compare(first.kind, first.sample, 0, last.sample, 0) != 0) {
        last.note(last.sample, 0, last.kind, notes);
      }
    }
    Outermost first = outermost.getFirst();
    first.totals.forEach(MovingAggregate::clear);
    for (int row = 0; row < ends.size(); row++) {
      first.note(ends, row, Division.Note.ROW, notes);
    }
    noted = true;
    return notes;
  }

  @Override
  public String place(int row) {
    return "the ends of a window's range";
  }
}
