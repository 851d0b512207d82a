package dev.mayfly.api.data;

import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column. Every column may hold nulls.
 *
 * @param precision a decimal's digits in all, or those of a time's fraction of a second; zero for
 *     other kinds
 * @param scale a decimal's digits after the point; zero for other kinds
 * @param fields a ROW's fields, an ARRAY's {@code element}, or a MAP's {@code key} and {@code
 *     value}; none for other kinds
 */
public record Type(Kind kind, int precision, int scale, List<Schema.Column> fields)
    implements Serializable {
  public static final int MAX_PRECISION = 38;

  /** Times have at most microseconds. */
  public static final int MAX_TIME_PRECISION = 6;

  /** The most arrays, maps and rows that can lie inside one another. */
  public static final int MAX_DEPTH = 32;

  /** Types travel as text, in tasks and in manifests. */
  private static final int MAX_SPELLING = 20_000;

  public static final Type BOOLEAN = new Type(Kind.BOOLEAN, 0, 0);
  public static final Type INTEGER = new Type(Kind.INTEGER, 0, 0);
  public static final Type BIGINT = new Type(Kind.BIGINT, 0, 0);
  public static final Type DOUBLE = new Type(Kind.DOUBLE, 0, 0);
  public static final Type VARCHAR = new Type(Kind.VARCHAR, 0, 0);
  public static final Type DATE = new Type(Kind.DATE, 0, 0);
  public static final Type TIMESTAMP = new Type(Kind.TIMESTAMP, MAX_TIME_PRECISION, 0);
  public static final Type TINYINT = new Type(Kind.TINYINT, 0, 0);
  public static final Type SMALLINT = new Type(Kind.SMALLINT, 0, 0);
  public static final Type REAL = new Type(Kind.REAL, 0, 0);
  public static final Type VARBINARY = new Type(Kind.VARBINARY, 0, 0);
  public static final Type UUID = new Type(Kind.UUID, 0, 0);
  public static final Type TIME = new Type(Kind.TIME, MAX_TIME_PRECISION, 0);
  public static final Type TIMESTAMP_WITH_TIME_ZONE =
      new Type(Kind.TIMESTAMP_WITH_TIME_ZONE, MAX_TIME_PRECISION, 0);
  public static final Type JSON = new Type(Kind.JSON, 0, 0);
  public static final Type INTERVAL = new Type(Kind.INTERVAL, 0, 0);

  /**
   * The families of types. A TIMESTAMP WITH TIME ZONE is an instant and the zone in which it is
   * shown, and only its instant is compared. JSON is held as text is. An INTERVAL is a fixed length
   * of time, in microseconds.
   */
  public enum Kind {
    BOOLEAN,
    INTEGER,
    BIGINT,
    DOUBLE,
    DECIMAL,
    VARCHAR,
    DATE,
    TIMESTAMP,
    ARRAY,
    MAP,
    ROW,
    TINYINT,
    SMALLINT,
    REAL,
    VARBINARY,
    UUID,
    TIME,
    TIMESTAMP_WITH_TIME_ZONE,
    JSON,
    INTERVAL;

    /** Whether its values have a time of day. */
    public boolean hasSeconds() {
      return this == TIMESTAMP || this == TIME || this == TIMESTAMP_WITH_TIME_ZONE;
    }
  }

  /** A type that is not nested. */
  public Type(Kind kind, int precision, int scale) {
    this(kind, precision, scale, List.of());
  }

  public Type {
    fields = List.copyOf(fields);
    if (!fields.isEmpty() || kind == Kind.ARRAY || kind == Kind.MAP || kind == Kind.ROW) {
      checkFields(kind, fields);
    }
    if (kind.hasSeconds() && (precision < 0 || precision > MAX_TIME_PRECISION)) {
      throw new IllegalArgumentException(
          "A time with " + precision + " digits of a second is not supported; the most is 6");
    }
    boolean valid =
        kind == Kind.DECIMAL
            ? precision >= 1 && precision <= MAX_PRECISION && scale >= 0 && scale <= precision
            : (precision == 0 || kind.hasSeconds()) && scale == 0;
    if (!valid) {
      throw new IllegalArgumentException(
          "%s(%d,%d) is not a type: a DECIMAL has 1 to 38 digits, and no more after the point"
              .formatted(kind, precision, scale));
    }
  }

  public static Type decimal(int precision, int scale) {
    return new Type(Kind.DECIMAL, precision, scale);
  }

  public static Type array(Type element) {
    return new Type(Kind.ARRAY, 0, 0, List.of(new Schema.Column("element", element)));
  }

  public static Type map(Type key, Type value) {
    return new Type(
        Kind.MAP, 0, 0, List.of(new Schema.Column("key", key), new Schema.Column("value", value)));
  }

  /** A ROW. A field whose name is empty has none. */
  public static Type row(List<Schema.Column> fields) {
    return new Type(Kind.ROW, 0, 0, fields);
  }

  /** A ROW whose fields have no names. */
  public static Type unnamedRow(List<Type> types) {
    return row(types.stream().map(type -> new Schema.Column("", type)).toList());
  }

  /** Reads what {@link #toString} writes, in any letter case. */
  public static Type parse(String text) {
    return TypeText.parse(text, 0);
  }

  private static void checkFields(Kind kind, List<Schema.Column> fields) {
    List<String> names = fields.stream().map(Schema.Column::name).toList();
    boolean valid =
        switch (kind) {
          case ARRAY -> names.equals(List.of("element"));
          case MAP -> names.equals(List.of("key", "value"));
          default -> kind == Kind.ROW && !fields.isEmpty();
        };
    if (!valid) {
      throw new IllegalArgumentException(kind + " cannot have the fields " + fields);
    } else if (kind == Kind.MAP && fields.getFirst().type().isNested()) {
      throw new IllegalArgumentException(
          "A MAP whose keys are " + fields.getFirst().type() + " is not supported");
    }
    Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (int index = 0; index < fields.size(); index++) {
      if (!taken.add(storedName(fields, index))) {
        throw new IllegalArgumentException(
            "A ROW has more than one field named " + storedName(fields, index));
      }
    }
    checkDepth(depth(fields));
    if (TypeText.spell(kind, fields).length() > MAX_SPELLING) {
      throw new IllegalArgumentException(
          "A type takes over " + MAX_SPELLING + " characters to write");
    }
  }

  /** Throws {@link IllegalArgumentException} for a depth beyond {@link #MAX_DEPTH}. */
  public static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw new IllegalArgumentException("A type is nested over " + MAX_DEPTH + " levels deep");
    }
  }

  private static int depth(List<Schema.Column> fields) {
    return fields.stream().mapToInt(field -> 1 + depth(field.type().fields)).max().orElse(0);
  }

  /** Whether this is an ARRAY, a MAP or a ROW. */
  public boolean isNested() {
    return !fields.isEmpty();
  }

  /**
   * Whether its values can take any number of bytes, as those of VARCHAR and of nested types do. A
   * UUID is held as if it could.
   */
  public boolean variesInSize() {
    return kind == Kind.VARCHAR || kind == Kind.JSON || isBinary() || isNested();
  }

  /** Whether this is VARBINARY or UUID, whose bytes are no text. */
  public boolean isBinary() {
    return kind == Kind.VARBINARY || kind == Kind.UUID;
  }

  /** Whether this is a TIMESTAMP WITH TIME ZONE. */
  public boolean isZoned() {
    return kind == Kind.TIMESTAMP_WITH_TIME_ZONE;
  }

  /** Whether this is a DATE or a timestamp. */
  public boolean hasDate() {
    return kind == Kind.DATE || kind == Kind.TIMESTAMP || isZoned();
  }

  /** The same kind of time, with so many digits of a second. */
  public Type withPrecision(int digits) {
    return new Type(kind, digits, scale);
  }

  /** The type of one of the {@link #fields}. */
  public Type field(int index) {
    return fields.get(index).type();
  }

  /** A field's name in files and in JSON. One that has none is {@code field0}, and so on. */
  public String storedName(int index) {
    return storedName(fields, index);
  }

  private static String storedName(List<Schema.Column> fields, int index) {
    return fields.get(index).name().isEmpty() ? "field" + index : fields.get(index).name();
  }

  /** The same kind and names, with other types for the {@link #fields}. */
  public Type withFieldTypes(List<Type> types) {
    return new Type(
        kind,
        precision,
        scale,
        IntStream.range(0, fields.size())
            .mapToObj(at -> new Schema.Column(fields.get(at).name(), types.get(at)))
            .toList());
  }

  /** Whether this is TINYINT, SMALLINT, INTEGER or BIGINT. */
  public boolean isIntegral() {
    return kind == Kind.INTEGER
        || kind == Kind.BIGINT
        || kind == Kind.SMALLINT
        || kind == Kind.TINYINT;
  }

  /** An integral type's greatest value. Its least is one below the negation. */
  public long greatestInteger() {
    return switch (kind) {
      case TINYINT -> Byte.MAX_VALUE;
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  /** Whether this is DOUBLE or REAL. */
  public boolean isFloating() {
    return kind == Kind.DOUBLE || kind == Kind.REAL;
  }

  /** Whether this is integral or DECIMAL. */
  public boolean isExact() {
    return isIntegral() || kind == Kind.DECIMAL;
  }

  /** The most digits that an exact number has before the point. */
  public int wholeDigits() {
    return switch (kind) {
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> precision - scale;
    };
  }

  public boolean isNumeric() {
    return isExact() || isFloating();
  }

  /** Written out, since a cold worker would spend 10 ms to generate it. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Type type
        && kind == type.kind
        && precision == type.precision
        && scale == type.scale
        && (fields.isEmpty() || fields.equals(type.fields));
  }

  @Override
  public int hashCode() {
    return (kind.ordinal() * 64 + precision) * 64
        + scale
        + (fields.isEmpty() ? 0 : fields.hashCode());
  }

  /** The type as SQL spells it. */
  @Override
  public String toString() {
    if (isNested()) {
      return TypeText.spell(kind, fields);
    } else if (kind.hasSeconds()) {
      String digits = precision == MAX_TIME_PRECISION ? "" : "(" + precision + ")";
      return isZoned() ? Kind.TIMESTAMP + digits + TypeText.ZONED : kind.name().concat(digits);
    }
    return kind == Kind.DECIMAL ? "DECIMAL(" + precision + "," + scale + ")" : kind.name();
  }
}
