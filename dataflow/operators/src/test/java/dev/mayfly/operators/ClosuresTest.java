package dev.mayfly.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.operators.row.Closures;
import java.io.Serializable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ClosuresTest {
  private record Primitives(
      boolean flag,
      byte tiny,
      char letter,
      short small,
      int whole,
      long big,
      float low,
      double high)
      implements Serializable {}

  private record Nested(Primitives inner, @Nullable String absent, List<Schema> schemas)
      implements Serializable {}

  @Test
  void theEnginesRecordsComeBackEqualAndStillShared() throws Exception {
    Schema schema = Schema.parse("id BIGINT, price DECIMAL(12,2)");
    Primitives inner = new Primitives(true, (byte) -1, 'x', (short) 2, 3, 1L << 40, 0.5f, -0.0);
    Nested sent = new Nested(inner, null, List.of(schema, schema));

    byte[] bytes = Closures.serialize(sent, "It");
    Nested got =
        (Nested) Objects.requireNonNull(Closures.deserialize(bytes, getClass().getClassLoader()));

    assertThat(got).isEqualTo(sent);
    assertThat(got.schemas().getFirst()).isSameAs(got.schemas().getLast());
  }
}
