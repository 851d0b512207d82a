package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a Parquet field's values mean, from its logical type or the older converted type.
 *
 * @param scale the digits after the point of an exact number, or of a timestamp's seconds
 */
record StoredType(Meaning meaning, int scale) {
  enum Meaning {
    BOOLEAN("BOOLEAN"),
    EXACT("BIGINT or DECIMAL"),
    UNSIGNED("BIGINT or DECIMAL"),
    FLOATING("DOUBLE"),
    DATE("DATE"),
    TIMESTAMP("TIMESTAMP"),
    TIME("TIME"),
    TEXT("VARCHAR"),
    UUID("VARCHAR or UUID"),
    /** Part of a variant, which is held in a VARCHAR vector only until it is decoded. */
    BYTES("VARCHAR"),
    ALWAYS_NULL(""),
    /** Any type, of which only the levels are wanted. */
    UNREAD(""),
    UNSUPPORTED("");

    /** The type to declare for it. */
    final String natural;

    Meaning(String natural) {
      this.natural = natural;
    }
  }

  static final StoredType BYTES = new StoredType(Meaning.BYTES);

  static final StoredType UNREAD = new StoredType(Meaning.UNREAD);

  private StoredType(Meaning meaning) {
    this(meaning, 0);
  }

  static StoredType of(SchemaElement element) {
    StoredType claimed = element.isSetType() ? claimedBy(element) : null;
    return claimed != null && claimed.suits(element)
        ? claimed
        : new StoredType(Meaning.UNSUPPORTED);
  }

  /** Any other pair of a meaning and a layout is from a later format, and would be misread. */
  private boolean suits(SchemaElement element) {
    boolean decimal =
        element.isSetLogicalType()
            ? element.getLogicalType().isSetDECIMAL()
            : element.getConverted_type() == ConvertedType.DECIMAL;
    int length = element.getType_length();
    return meaning == Meaning.ALWAYS_NULL
        || switch (element.getType()) {
          case BOOLEAN -> meaning == Meaning.BOOLEAN;
          case INT32 -> isWhole() || meaning == Meaning.DATE || meaning == Meaning.TIME;
          case INT64 -> isWhole() || meaning == Meaning.TIMESTAMP || meaning == Meaning.TIME;
          case INT96 -> meaning == Meaning.TIMESTAMP;
          case FLOAT, DOUBLE -> meaning == Meaning.FLOATING;
          case BYTE_ARRAY -> meaning == Meaning.TEXT || decimal;
          case FIXED_LEN_BYTE_ARRAY ->
              switch (meaning) {
                case UUID -> length == 16;
                case FLOATING -> length == 2;
                case TIMESTAMP -> length == 12;
                default -> meaning == Meaning.TEXT || decimal;
              };
        };
  }

  private boolean isWhole() {
    return meaning == Meaning.EXACT || meaning == Meaning.UNSIGNED;
  }

  private static StoredType claimedBy(SchemaElement element) {
    if (element.isSetLogicalType()) {
      return ofLogical(element.getLogicalType());
    }
    if (element.isSetConverted_type()) {
      return switch (element.getConverted_type()) {
        case UTF8, ENUM, JSON -> new StoredType(Meaning.TEXT);
        case DECIMAL -> new StoredType(Meaning.EXACT, element.getScale());
        case INT_8, INT_16, INT_32, INT_64 -> new StoredType(Meaning.EXACT);
        case UINT_8, UINT_16, UINT_32, UINT_64 -> new StoredType(Meaning.UNSIGNED);
        case DATE -> new StoredType(Meaning.DATE);
        case TIME_MILLIS -> new StoredType(Meaning.TIME, 3);
        case TIME_MICROS -> new StoredType(Meaning.TIME, 6);
        case TIMESTAMP_MILLIS -> new StoredType(Meaning.TIMESTAMP, 3);
        case TIMESTAMP_MICROS -> new StoredType(Meaning.TIMESTAMP, 6);
        default -> new StoredType(Meaning.UNSUPPORTED);
      };
    }
    return new StoredType(
        switch (element.getType()) {
          case BOOLEAN -> Meaning.BOOLEAN;
          case INT32, INT64 -> Meaning.EXACT;
          case FLOAT, DOUBLE -> Meaning.FLOATING;
          case INT96 -> Meaning.TIMESTAMP;
          case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Meaning.TEXT;
        });
  }

  private static StoredType ofLogical(LogicalType logical) {
    return switch (logical.getSetField()) {
      case STRING, ENUM, JSON -> new StoredType(Meaning.TEXT);
      case UUID -> new StoredType(Meaning.UUID);
      case DECIMAL -> new StoredType(Meaning.EXACT, logical.getDECIMAL().getScale());
      case INTEGER ->
          new StoredType(logical.getINTEGER().isIsSigned() ? Meaning.EXACT : Meaning.UNSIGNED);
      case DATE -> new StoredType(Meaning.DATE);
      case TIMESTAMP ->
          new StoredType(Meaning.TIMESTAMP, digitsOf(logical.getTIMESTAMP().getUnit()));
      case TIME -> new StoredType(Meaning.TIME, digitsOf(logical.getTIME().getUnit()));
      case FLOAT16 -> new StoredType(Meaning.FLOATING);
      case UNKNOWN -> new StoredType(Meaning.ALWAYS_NULL);
      case null, default -> new StoredType(Meaning.UNSUPPORTED);
    };
  }

  private static int digitsOf(TimeUnit unit) {
    return unit.isSetMILLIS() ? 3 : unit.isSetMICROS() ? 6 : 9;
  }

  /** A type that holds every value. */
  Type widest() {
    return switch (meaning) {
      case BOOLEAN, UNREAD -> Type.BOOLEAN;
      case EXACT, UNSIGNED -> Type.decimal(Type.MAX_PRECISION, scale);
      case FLOATING -> Type.DOUBLE;
      case DATE -> Type.DATE;
      case TIME -> Type.TIME;
      case TIMESTAMP -> Type.TIMESTAMP;
      case TEXT, UUID, BYTES, ALWAYS_NULL, UNSUPPORTED -> Type.VARCHAR;
    };
  }

  /** Why no value of it can be read into a column, or null if that depends on the value. */
  @Nullable String mismatch(Column column, boolean inferred) {
    if (inferred
        && meaning == Meaning.TEXT
        && (!column.type().variesInSize() || column.type().isNested())) {
      return "column %s is text here, but %s in the files that gave the table its columns. List the table's columns, or leave this file out with a glob in the location."
          .formatted(column.name(), column.type());
    }
    if (meaning == Meaning.UNSUPPORTED) {
      return "column %s has a type that can't be read, such as an interval. Leave it out of the query."
          .formatted(column.name());
    }
    return canBeReadAs(column.type())
        ? null
        : "column %s is declared %s, which its stored type can't be read as. Declare it %s."
            .formatted(column.name(), column.type(), meaning.natural);
  }

  private boolean canBeReadAs(Type declared) {
    Type.Kind kind = declared.kind();
    return switch (meaning) {
      case BOOLEAN, UNREAD -> kind == Type.Kind.BOOLEAN;
      // A job writes an INTERVAL as its microseconds.
      case EXACT -> declared.isNumeric() || (kind == Type.Kind.INTERVAL && scale == 0);
      case UNSIGNED, FLOATING -> declared.isNumeric();
      case DATE, TIMESTAMP -> declared.hasDate();
      case TIME -> kind == Type.Kind.TIME;
      case UUID -> kind == Type.Kind.VARCHAR || declared.isBinary();
      case BYTES -> kind == Type.Kind.VARCHAR;
      case TEXT, ALWAYS_NULL -> true;
      case UNSUPPORTED -> false;
    };
  }
}
