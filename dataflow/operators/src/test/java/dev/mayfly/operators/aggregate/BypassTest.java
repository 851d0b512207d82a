package dev.mayfly.operators.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Rows skip the table only while that makes the exchange neither much larger nor skewed. */
final class BypassTest implements Sink {
  private static final int ROWS = 1 << 21;
  private static final long HOT = -1;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Grouping grouping = new Grouping(List.of(Type.BIGINT), List.of(), false);
  private final GroupTable table = new GroupTable(grouping);
  private int around;
  private int hotAround;

  @Test
  void keysThatNeverRepeatGoAround() throws IOException {
    feed(row -> row);
    assertThat(table.size()).isLessThan(ROWS / 20);
  }

  @Test
  void keysThatRepeatStayInTheTable() throws IOException {
    feed(_ -> random.nextLong(100_000));
    assertThat(around).isZero();
  }

  @Test
  void theTableIsUsedAgainWhenManyKeysComeBack() throws IOException {
    feed(_ -> random.nextLong(1_500_000));
    assertThat(around).isBetween(1, ROWS / 6);
  }

  @Test
  void aKeyThatTurnsHotIsStillAggregated() throws IOException {
    feed(row -> row > ROWS / 4 && random.nextInt(50) == 0 ? HOT : row);
    assertThat(around).isGreaterThan(ROWS * 9 / 10);
    assertThat(hotAround).isLessThan(ROWS / 10_000);
  }

  private void feed(LongUnaryOperator keys) throws IOException {
    Bypass bypass = new Bypass(grouping, this);
    Batch batch = new Batch(grouping.inputTypes());
    int taken = 0;
    for (long row = 0; row < ROWS; ) {
      batch.clear();
      while (batch.column(0).size() < Batch.ROWS) {
        batch.column(0).appendLong(keys.applyAsLong(row++));
      }
      batch.setSize(Batch.ROWS);
      Batch left = bypass.divert(batch);
      int before = table.size();
      table.add(left);
      bypass.added(left.size(), table.size() - before);
      taken += left.size();
    }
    assertThat(taken + around).isEqualTo(ROWS);
  }

  @Override
  public void add(Batch batch) {
    around += batch.size();
    for (int row = 0; row < batch.size(); row++) {
      hotAround += batch.column(0).getLong(row) == HOT ? 1 : 0;
    }
  }

  @Override
  public boolean finish() {
    return true;
  }

  @Override
  public void save(StateWriter out) {}
}
