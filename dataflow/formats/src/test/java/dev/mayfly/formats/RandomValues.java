package dev.mayfly.formats;

import dev.mayfly.api.data.Binary;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded types and values, with many ties, extremes and nulls. */
final class RandomValues {
  static final List<Type> FLAT =
      Schema.parse(
              "a BOOLEAN, b INTEGER, c BIGINT, d DOUBLE, e DECIMAL(38,2), f VARCHAR, g DATE, h"
                  + " TIMESTAMP, i TINYINT, j SMALLINT, k REAL, l VARBINARY, m UUID, n TIME, o"
                  + " TIMESTAMP WITH TIME ZONE")
          .types();
  private static final List<String> NAMES = List.of("", "date", "unit price", "a\"b,(c", "é");

  private final Random random;

  RandomValues(long seed) {
    random = new Random(seed);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  Type nestedType(int depth) {
    Supplier<Type> inner =
        () -> depth > 1 && random.nextBoolean() ? nestedType(depth - 1) : pick(FLAT);
    return switch (random.nextInt(3)) {
      case 0 -> Type.array(inner.get());
      case 1 -> Type.map(pick(FLAT), inner.get());
      default ->
          Type.row(
              NAMES.stream()
                  .skip(random.nextInt(NAMES.size()))
                  .limit(3)
                  .map(name -> new Schema.Column(name, inner.get()))
                  .toList());
    };
  }

  Object orNull(Type type) {
    return random.nextInt(6) == 0 ? null : value(type);
  }

  private Object value(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case INTEGER -> near(31).intValue();
      case BIGINT -> near(63).longValue();
      case DECIMAL -> new BigDecimal(near(120), 2);
      case DOUBLE ->
          pick(List.of(0.0, -1.5, 1e300, Double.MIN_VALUE, Double.NaN, Double.NEGATIVE_INFINITY));
      case TINYINT -> near(7).byteValue();
      case SMALLINT -> near(15).shortValue();
      case REAL -> pick(List.of(0f, 0.1f, -1.5e30f, Float.MIN_VALUE, Float.MAX_VALUE, Float.NaN));
      case VARBINARY -> Binary.of(random.nextInt(5) == 0 ? new byte[0] : near(160).toByteArray());
      case INTERVAL -> Duration.ofNanos(1000 * near(50).longValue());
      case UUID -> new UUID(near(63).longValue(), near(63).longValue());
      case TIME -> LocalTime.MIDNIGHT.plusNanos(1000 * near(36).longValue());
      case TIMESTAMP_WITH_TIME_ZONE ->
          ((LocalDateTime) value(Type.TIMESTAMP)).atZone(ZoneOffset.UTC);
      case VARCHAR, JSON ->
          pick(List.of("", "\0", "\1", "a", "null")) + pick(List.of("", "\0", "\2", "é\",\n"));
      case DATE -> LocalDate.ofEpochDay(near(16).longValue());
      case TIMESTAMP -> LocalDateTime.of(1970, 1, 1, 0, 0).plusNanos(1000 * near(50).longValue());
      case ARRAY -> Stream.generate(() -> orNull(type.field(0))).limit(random.nextInt(4)).toList();
      case ROW -> Row.of(type.fields().stream().map(field -> orNull(field.type())).toArray());
      case MAP -> {
        Map<Object, Object> map = new HashMap<>();
        for (int left = random.nextInt(4); left > 0; left--) {
          map.put(value(type.field(0)), orNull(type.field(1)));
        }
        yield map;
      }
    };
  }

  /** A number next to a power of two. */
  private BigInteger near(int bits) {
    return BigInteger.valueOf(random.nextInt(-1, 2))
        .shiftLeft(random.nextInt(bits + 1))
        .add(BigInteger.valueOf(random.nextInt(-1, 2)));
  }
}
