package dev.mayfly.operators.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.LostObjectException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlocksTest {
  private static final Schema SCHEMA = Schema.parse("n BIGINT, s VARCHAR, d DECIMAL(38,0)");
  private static final List<Row> ROWS =
      List.of(
          Row.of(Long.MIN_VALUE, "", new BigDecimal("-" + "9".repeat(38))),
          Row.of(null, null, null),
          Row.of(Long.MAX_VALUE, "😀", new BigDecimal(BigInteger.ONE.shiftLeft(63))));

  private static byte[] block() {
    Batch batch = new Batch(SCHEMA.types());
    ROWS.forEach(batch::append);
    return new Blocks().encode(batch, 7);
  }

  @Test
  void extremeValuesSurvive() throws IOException {
    byte[] block = Blocks.read(new ByteArrayInputStream(block()), block().length, "key");
    Batch decoded = new Batch(SCHEMA.types());
    new Blocks().decode(block, decoded);
    assertThat(IntStream.range(0, decoded.size()).mapToObj(row -> decoded.row(SCHEMA, row)))
        .isEqualTo(ROWS);
    assertThat(Blocks.partition(block)).isEqualTo(7);
  }

  @Test
  void everyFlippedBitLosesTheObject() {
    for (int bit = 0; bit < 8 * block().length; bit++) {
      byte[] damaged = block();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(
              () -> Blocks.read(new ByteArrayInputStream(damaged), damaged.length, "key"))
          .isInstanceOf(LostObjectException.class);
    }
  }
}
