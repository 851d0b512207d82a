package dev.mayfly.api.data;

import java.io.Serializable;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One immutable row, as users' functions see and return it. Values are {@link Boolean}, {@link
 * Integer}, {@link Long}, {@link Double}, {@link BigDecimal}, {@link String}, {@link LocalDate},
 * {@link LocalDateTime} or null. A TINYINT is a {@link Byte}, a SMALLINT a {@link Short}, a REAL a
 * {@link Float}, a VARBINARY a {@link Binary}, a UUID a {@link UUID}, a TIME a {@link LocalTime},
 * an INTERVAL a {@link java.time.Duration}, and a TIMESTAMP WITH TIME ZONE a {@link ZonedDateTime}.
 * An ARRAY is a {@link List} of those, a MAP is a {@link Map}, and a ROW is another row. The typed
 * getters throw on a null: ask {@link #isNull} first.
 */
public final class Row implements Serializable {
  private static final long serialVersionUID = 1;
  private static final Schema UNNAMED = Schema.of();

  private final Schema schema;
  private final @Nullable Object[] values;

  Row(Schema schema, @Nullable Object[] values) {
    this.schema = schema;
    this.values = values;
  }

  /** A row for a function to return: values in the order of the schema declared for its result. */
  public static Row of(@Nullable Object... values) {
    return new Row(UNNAMED, values.clone());
  }

  /** A row whose values can be read by name. */
  public static Row named(Schema schema, @Nullable Object... values) {
    if (values.length != schema.size()) {
      throw new IllegalArgumentException(values.length + " values for (" + schema + ")");
    }
    return new Row(schema, values.clone());
  }

  public int size() {
    return values.length;
  }

  public List<@Nullable Object> values() {
    return Collections.unmodifiableList(Arrays.asList(values));
  }

  public @Nullable Object get(int index) {
    return values[index];
  }

  public @Nullable Object get(String name) {
    return values[schema.indexOf(name)];
  }

  public boolean isNull(String name) {
    return get(name) == null;
  }

  public boolean getBoolean(String name) {
    return typed(name, Boolean.class);
  }

  public int getInt(String name) {
    return typed(name, Integer.class);
  }

  /** Reads an integer of any width. */
  public long getLong(String name) {
    Object value = get(name);
    return value instanceof Integer || value instanceof Short || value instanceof Byte
        ? ((Number) value).longValue()
        : typed(name, Long.class);
  }

  public double getDouble(String name) {
    return typed(name, Double.class);
  }

  /** Reads a DECIMAL, or the digits that a DOUBLE prints as, such as a quotient's. */
  public BigDecimal getDecimal(String name) {
    return get(name) instanceof Double value
        ? BigDecimal.valueOf(value)
        : typed(name, BigDecimal.class);
  }

  public String getString(String name) {
    return typed(name, String.class);
  }

  public LocalDate getDate(String name) {
    return typed(name, LocalDate.class);
  }

  public LocalDateTime getTimestamp(String name) {
    return typed(name, LocalDateTime.class);
  }

  public ZonedDateTime getZonedTimestamp(String name) {
    return typed(name, ZonedDateTime.class);
  }

  public LocalTime getTime(String name) {
    return typed(name, LocalTime.class);
  }

  public float getFloat(String name) {
    return typed(name, Float.class);
  }

  public byte[] getBytes(String name) {
    return typed(name, Binary.class).toBytes();
  }

  public UUID getUuid(String name) {
    return typed(name, UUID.class);
  }

  /** Reads an ARRAY. */
  public List<?> getList(String name) {
    return typed(name, List.class);
  }

  /** Reads a MAP, whose entries are in the order of their keys. */
  public Map<?, ?> getMap(String name) {
    return typed(name, Map.class);
  }

  /** Reads a ROW. */
  public Row getRow(String name) {
    return typed(name, Row.class);
  }

  private <T> T typed(String name, Class<T> wanted) {
    Object value = get(name);
    if (value == null) {
      throw new IllegalStateException("Column '" + name + "' is null: check isNull first");
    }
    if (!wanted.isInstance(value)) {
      throw new IllegalArgumentException(
          "Column '%s' is %s, not %s"
              .formatted(name, schema.type(schema.indexOf(name)), wanted.getSimpleName()));
    }
    return wanted.cast(value);
  }

  /** Rows are equal if their values are, whatever the names. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row row && Arrays.equals(values, row.values);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(values);
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }
}
