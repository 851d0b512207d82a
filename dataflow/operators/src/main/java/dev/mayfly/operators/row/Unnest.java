package dev.mayfly.operators.row;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.json.JsonExtractor;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.nested.RepeatedRow;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Yields a row for each member of the array or the JSON in its input's first column, as {@link
 * Plan.Unnest} says.
 */
public final class Unnest implements Operator {
  /** What the planner ships. The types are the input's. */
  public record Spec(List<Type> types, boolean keepsEmpty) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Unnest(this, input, setup);
    }
  }

  private final Operator input;
  private final boolean keepsEmpty;
  private final JsonExtractor json = new JsonExtractor(new JsonPath(List.of()));
  private final Members elements = new Members();
  private final Batch output;
  private final RepeatedRow others;

  /** Whether {@link #elements} has turned to the current row. */
  private boolean opened;

  /** The input's row for each row of the output. */
  private final Selection causes = new Selection();

  private Batch pending;

  /** Whether the pending rows are still the input's last batch, so that it can place them. */
  private boolean placeable;

  private int row;

  /** How many members of that row have been yielded, and where the rest of its text starts. */
  private int members;

  private int offset;

  private Unnest(Spec spec, Operator input, Setup setup) throws IOException {
    this.input = input;
    this.keepsEmpty = spec.keepsEmpty();
    this.output = new Batch(Plan.Unnest.typesAfter(spec.types()));
    this.pending = setup.rows(spec.types());
    this.others =
        new RepeatedRow(output, 1, spec.types().size() - 1, column -> pending.column(column + 1));
    if (setup.saved() != null) {
      members = setup.saved().readInt();
      offset = setup.saved().readInt();
    }
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeRows(pending, row);
    out.writeInt(members);
    out.writeInt(offset);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (row == pending.size()) {
      Batch batch = input.next(wanted);
      pending = batch == null ? NOTHING : batch;
      row = 0;
      placeable = true;
      others.forget();
      if (batch == null) {
        return null;
      }
    }
    output.clear();
    causes.clear(wanted);
    try {
      while (row < pending.size()
          && output.size() < wanted
          && others.bytes() < Batch.BYTES
          && !others.endsBefore(row)) {
        step();
      }
    } catch (ArithmeticException e) {
      throw new BadInputException(e.getMessage() + ", at " + placeOfInput(row), e);
    }
    return output;
  }

  private void step() {

    Vector values = output.column(0);
    Vector keys = output.column(pending.width());
    if (!pending.column(0).isNull(row) && appendMember(pending.column(0), keys, values)) {
      members++;
      finishRow();
      return;
    }
    if (keepsEmpty && members == 0) {
      keys.appendNull();
      values.appendNull();
      finishRow();
    }
    row++;
    members = 0;
    opened = false;
  }

  /** Returns false if the current row has no more. */
  private boolean appendMember(Vector given, Vector keys, Vector values) {
    if (!given.type().isNested()) {
      offset = json.nextMember(given, row, offset, members, keys, values);
      return offset != JsonExtractor.ABSENT;
    }
    if (!opened) {
      elements.open(given, row);
      opened = true;
    }
    if (members < elements.size()) {
      elements.appendTo(members, values);
      keys.appendLong(members + 1L);
    }
    return members < elements.size();
  }

  private void finishRow() {
    others.append(row);
    causes.add(row);
    output.setSize(output.size() + 1);
  }

  @Override
  public String place(int outputRow) {
    return placeOfInput(causes.rows()[outputRow]);
  }

  private String placeOfInput(int inputRow) {
    return placeable ? input.place(inputRow) : "the row " + pending.row(Schema.of(), inputRow);
  }

  @Override
  public @Nullable String file() {
    return placeable ? input.file() : null;
  }
}
