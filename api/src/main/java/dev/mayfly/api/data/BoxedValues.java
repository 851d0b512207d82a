package dev.mayfly.api.data;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts between a vector's rows and the classes that {@link Row} lists. */
final class BoxedValues {
  private static final long MICROS_PER_SECOND = 1_000_000;

  private BoxedValues() {}

  static void append(@Nullable Object value, Vector out) {
    Type type = out.type();
    Type.Kind kind = type.kind();
    if (value == null) {
      out.appendNull();
    } else if (value instanceof String string
        && (kind == Type.Kind.VARCHAR || kind == Type.Kind.JSON)) {
      out.appendString(whole(string));
    } else if ((value instanceof Long
            || value instanceof Integer
            || value instanceof Short
            || value instanceof Byte)
        && type.isExact()) {
      appendWhole(((Number) value).longValue(), out);
    } else if (value instanceof Double number && kind == Type.Kind.DOUBLE) {
      out.appendDouble(number);
    } else if (value instanceof BigDecimal decimal && kind == Type.Kind.DECIMAL) {
      out.appendDecimal(decimal);
    } else if (value instanceof Boolean flag && kind == Type.Kind.BOOLEAN) {
      out.appendLong(flag ? 1 : 0);
    } else if (value instanceof LocalDate date && kind == Type.Kind.DATE) {
      out.appendLong(date.toEpochDay());
    } else if (value instanceof LocalDateTime time && kind == Type.Kind.TIMESTAMP) {
      out.appendLong(micros(time.atZone(ZoneOffset.UTC), type));
    } else if (value instanceof ZonedDateTime time && type.isZoned()) {
      out.appendZoned(micros(time, type), ZoneKeys.of(time.getZone()));
    } else if (value instanceof OffsetDateTime time && type.isZoned()) {
      append(time.toZonedDateTime(), out);
    } else if (value instanceof Instant time && type.isZoned()) {
      append(time.atZone(ZoneOffset.UTC), out);
    } else if (value instanceof LocalTime time && kind == Type.Kind.TIME) {
      out.appendLong(time.toSecondOfDay() * MICROS_PER_SECOND + fraction(time, type));
    } else if (value instanceof Duration length && kind == Type.Kind.INTERVAL) {
      out.appendLong(
          Math.addExact(
              Math.multiplyExact(length.getSeconds(), MICROS_PER_SECOND), length.getNano() / 1000));
    } else if (value instanceof Float number && kind == Type.Kind.REAL) {
      out.appendDouble(number);
    } else if (value instanceof Binary binary && kind == Type.Kind.VARBINARY) {
      out.appendBytes(binary.toBytes());
    } else if (value instanceof byte[] bytes && kind == Type.Kind.VARBINARY) {
      out.appendBytes(bytes);
    } else if (value instanceof UUID id && kind == Type.Kind.UUID) {
      out.appendBytes(
          ByteBuffer.allocate(2 * Long.BYTES)
              .putLong(id.getMostSignificantBits())
              .putLong(id.getLeastSignificantBits())
              .array());
    } else if (value instanceof List<?> elements && kind == Type.Kind.ARRAY) {
      appendNested(elements, out);
    } else if (value instanceof Map<?, ?> map && kind == Type.Kind.MAP) {
      List<@Nullable Object> members = new ArrayList<>();
      map.forEach(
          (key, entry) -> {
            members.add(key);
            members.add(entry);
          });
      appendNested(members, out);
    } else if (value instanceof Row row
        && kind == Type.Kind.ROW
        && row.size() == type.fields().size()) {
      appendNested(row.values(), out);
    } else {
      throw new IllegalArgumentException(
          "Expected " + type + " but got the " + value.getClass().getSimpleName() + " " + value);
    }
  }

  private static long micros(ZonedDateTime time, Type type) {
    return Math.addExact(
        Math.multiplyExact(time.toEpochSecond(), MICROS_PER_SECOND),
        fraction(time.toLocalTime(), type));
  }

  /** The microseconds of a second, if the type has room for all of its digits. */
  private static long fraction(LocalTime time, Type type) {
    if (time.get(ChronoField.NANO_OF_SECOND) % Decimals.powerOfTen(9 - type.precision()) != 0) {
      throw new IllegalArgumentException(
          "The time %s has over %d digits of a second, and so does not fit in %s. Use truncatedTo"
              .formatted(time, type.precision(), type));
    }
    return time.get(ChronoField.NANO_OF_SECOND) / 1000;
  }

  private static ZonedDateTime timeIn(ZoneId zone, long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).atZone(zone);
  }

  private static void appendNested(List<? extends @Nullable Object> members, Vector out) {
    Batch fields = new Batch(new Schema(out.type().fields()).types());
    NestedBuilder built = new NestedBuilder();
    int index = 0;
    for (Object member : members) {
      Vector field = fields.column(index++ % fields.width());
      field.clear();
      append(member, field);
      built.add(field, 0);
    }
    if (out.type().kind() == Type.Kind.MAP) {
      built.orderEntries(0, out.type());
    }
    built.appendTo(out);
  }

  private static Object getNested(Vector in, int row) {
    Schema schema = new Schema(in.type().fields());
    Batch fields = new Batch(schema.types());
    Members members = new Members();
    @Nullable Object[] values = new Object[members.open(in, row)];
    for (int index = 0; index < values.length; index++) {
      Vector field = fields.column(index % fields.width());
      field.clear();
      members.appendTo(index, field);
      values[index] = get(field, 0);
    }
    if (in.type().kind() != Type.Kind.MAP) {
      Row all = new Row(schema, values);
      return in.type().kind() == Type.Kind.ROW ? all : all.values();
    }
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    for (int key = 0; key < values.length; key += 2) {
      map.put(values[key], values[key + 1]);
    }
    return Collections.unmodifiableMap(map);
  }

  /** UTF-8 can't hold half of a pair, and Java would write a question mark for it. */
  private static String whole(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at))
          && !Character.isSupplementaryCodePoint(text.codePointAt(at++))) {
        throw new IllegalArgumentException(
            "A text has half of a surrogate pair at index %d, as when substring cuts an emoji"
                .formatted(at - 1));
      }
    }
    return text;
  }

  private static void appendWhole(long value, Vector out) {
    if (out.type().kind() == Type.Kind.DECIMAL) {
      out.appendDecimal(BigDecimal.valueOf(value));
    } else if ((value ^ (value >> 63)) > out.type().greatestInteger()) {
      throw new ArithmeticException(value + " does not fit in " + out.type());
    } else {
      out.appendLong(value);
    }
  }

  static @Nullable Object get(Vector in, int row) {
    if (in.isNull(row)) {
      return null;
    }
    return switch (in.type().kind()) {
      case BOOLEAN -> Boolean.valueOf(in.getLong(row) != 0);
      case INTEGER -> Integer.valueOf((int) in.getLong(row));
      case BIGINT -> Long.valueOf(in.getLong(row));
      case DOUBLE -> Double.valueOf(in.getDouble(row));
      case DECIMAL -> in.getDecimal(row);
      case VARCHAR, JSON -> in.getString(row);
      case TINYINT -> Byte.valueOf((byte) in.getLong(row));
      case SMALLINT -> Short.valueOf((short) in.getLong(row));
      case REAL -> Float.valueOf((float) in.getDouble(row));
      case VARBINARY -> Binary.of(in.getBytes(row));
      case UUID -> {
        ByteBuffer bytes = ByteBuffer.wrap(in.getBytes(row));
        yield new UUID(bytes.getLong(), bytes.getLong());
      }
      case INTERVAL -> Duration.of(in.getLong(row), ChronoUnit.MICROS);
      case TIME -> LocalTime.ofNanoOfDay(1000 * in.getLong(row));
      case TIMESTAMP_WITH_TIME_ZONE -> timeIn(ZoneKeys.zone(in.getZone(row)), in.getLong(row));
      case ARRAY, MAP, ROW -> getNested(in, row);
      case DATE -> LocalDate.ofEpochDay(in.getLong(row));
      case TIMESTAMP -> timeIn(ZoneOffset.UTC, in.getLong(row)).toLocalDateTime();
    };
  }
}
