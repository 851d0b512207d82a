package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.parquet.Footer.Field;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.parquet.format.SchemaElement;

/** What planning learns from the footers of a few Parquet files. */
public final class StoredColumns {
  private static final int UNSIGNED_LONG_DIGITS = 20;
  private static final int MOST_FOOTERS = 16;
  private static final int KEPT_FRACTION_DIGITS = 18;

  /** Holds most footers, which spares a second request. */
  private static final int USUAL_TAIL = 32 << 10;

  /**
   * A top-level field, and the type that reads it.
   *
   * @param hasValues false if it is known to hold only nulls, so that its type means little
   */
  public record Column(String name, Type type, boolean hasValues) {}

  private StoredColumns() {}

  /** Some files, evenly spread. In the order of their keys, they include the oldest and newest. */
  public static List<InputFile> sample(List<InputFile> files) {
    return files.size() <= MOST_FOOTERS
        ? files
        : IntStream.range(0, MOST_FOOTERS)
            .mapToObj(index -> files.get((int) ((files.size() - 1L) * index / (MOST_FOOTERS - 1))))
            .toList();
  }

  /** Reads the file's footer. */
  public static List<Column> of(InputFile file, FileSource source) throws IOException {
    return of(file, source, _ -> false);
  }

  /** Also reads pages of the columns with some names, if only those show whether they are null. */
  public static List<Column> of(InputFile file, FileSource source, Predicate<String> disputed)
      throws IOException {
    Footer footer = footer(file, source);
    Predicate<Field> hasValues =
        leaf ->
            disputed.test(leaf.name())
                ? StoredValues.exist(leaf, footer, file, source)
                : StoredValues.arePossible(leaf, footer);
    try {
      return footer.fields().stream().map(field -> column(field, footer, hasValues)).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  static Footer footer(InputFile file, FileSource source) throws IOException {
    try {
      byte[] tail = lastBytes(file, source, USUAL_TAIL);
      return Footer.read(
          file, length -> length <= tail.length ? tail : lastBytes(file, source, length));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (IOException e) {
      throw new BadInputException(
          file.key() + ": has a footer that can't be read: " + e.getMessage(), e);
    }
  }

  private static byte[] lastBytes(InputFile file, FileSource source, int wanted) {
    long length = Math.min(file.size(), wanted);
    try (InputStream in = source.read(file, file.size() - length, length)) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Column column(Field field, Footer footer, Predicate<Field> hasValues) {
    SchemaElement element = field.element();
    if (field.isNested() || !element.isSetType()) {
      return new Column(element.getName(), NestedTypes.of(field), footer.hasRows());
    }
    return new Column(element.getName(), type(element), hasValues.test(field));
  }

  static Type type(SchemaElement element) {
    StoredType stored = StoredType.of(element);
    boolean narrow = element.getType() == org.apache.parquet.format.Type.INT32;
    int precision =
        element.isSetLogicalType() && element.getLogicalType().isSetDECIMAL()
            ? element.getLogicalType().getDECIMAL().getPrecision()
            : element.getPrecision();
    return switch (stored.meaning()) {
      case EXACT ->
          precision > 0 ? decimal(precision, stored.scale()) : narrow ? Type.INTEGER : Type.BIGINT;
      case UNSIGNED -> narrow ? Type.BIGINT : Type.decimal(UNSIGNED_LONG_DIGITS, 0);
      default -> stored.widest();
    };
  }

  /**
   * A wider type gives up digits on both sides. A value that needs them is refused as it is read.
   */
  private static Type decimal(int precision, int scale) {
    int excess = Math.max(0, precision - Type.MAX_PRECISION);
    return Type.decimal(
        precision - excess, Math.min(scale, Math.max(scale - excess, KEPT_FRACTION_DIGITS)));
  }
}
