package dev.mayfly.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.file.ColumnNames;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * A file's top-level fields, its row groups, the order of each leaf's statistics if it says, the
 * keys that its writer added, what that writer calls itself, and its own length.
 */
record Footer(
    List<Field> fields,
    List<RowGroup> rowGroups,
    List<ColumnOrder> orders,
    Map<String, String> keys,
    String writer,
    int bytes) {
  static final String MAGIC = "PAR1";

  private static final int TRAILER = 8;
  static final int LARGEST = 64 << 20;
  static final int DEEPEST = 100;

  /**
   * A node of the schema.
   *
   * @param chunk the index of its first column chunk in each row group
   * @param definition how many nodes down to this one may be absent
   * @param repetition how many of those may repeat
   */
  record Field(
      SchemaElement element, int chunk, int definition, int repetition, List<Field> children) {
    String name() {
      return element.getName();
    }

    /** Whether it is a struct, a list, a map or a variant. */
    boolean isNested() {
      return !children.isEmpty() || isRepeated();
    }

    /** For a map, its repeated pair of a key and a value. */
    @Nullable Field mapEntry() {
      Field inner = repeatedChild();
      return inner != null && isMap() && inner.children.size() == 2 ? inner : null;
    }

    /** For a list, its element. Old writers leave out the level between the two. */
    @Nullable Field listElement() {
      Field inner = repeatedChild();
      if (inner == null || !isList()) {
        return null;
      }
      boolean bare =
          inner.children.size() != 1
              || inner.name().equals("array")
              || inner.name().endsWith("_tuple");
      return bare ? inner : inner.children.getFirst();
    }

    private @Nullable Field repeatedChild() {
      return children.size() == 1 && children.getFirst().isRepeated() ? children.getFirst() : null;
    }

    boolean isRepeated() {
      return element.getRepetition_type() == FieldRepetitionType.REPEATED;
    }

    boolean isList() {
      return element.getConverted_type() == ConvertedType.LIST
          || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
    }

    boolean isJson() {
      return element.getConverted_type() == ConvertedType.JSON
          || (element.isSetLogicalType() && element.getLogicalType().isSetJSON());
    }

    /** Spark 4.0 does not annotate a variant, so its two fields of plain bytes must tell. */
    boolean isVariant() {
      return element.isSetLogicalType()
          ? element.getLogicalType().isSetVARIANT()
          : hasPlainBytes("metadata")
              && hasPlainBytes("value")
              && children.size() == (child("typed_value") == null ? 2 : 3);
    }

    boolean isPlainBytes() {
      return element.getType() == Type.BYTE_ARRAY
          && !element.isSetLogicalType()
          && !element.isSetConverted_type();
    }

    private boolean hasPlainBytes(String name) {
      Field child = child(name);
      return child != null
          && child.isPlainBytes()
          && (!name.equals("metadata") || child.definition == definition);
    }

    @Nullable Field child(@Nullable String name) {
      return children.stream()
          .filter(child -> child.element.getName().equals(name))
          .findFirst()
          .orElse(null);
    }

    boolean isMap() {
      return element.getConverted_type() == ConvertedType.MAP
          || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
          || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
    }
  }

  /** Reads it through a function that returns at least so many of the file's last bytes. */
  static Footer read(InputFile file, IntFunction<byte[]> lastBytes) throws IOException {
    long size = file.size();
    byte[] tail = lastBytes.apply(TRAILER);
    if (tail.length < TRAILER || !new String(tail, tail.length - 4, 4, US_ASCII).equals(MAGIC)) {
      throw new BadInputException(
          file.key()
              + ": does not end as a Parquet file does. It is cut off, encrypted or not Parquet.");
    }
    int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(tail.length - TRAILER);
    if (length < 0 || length > Math.min(LARGEST, size - TRAILER)) {
      throw new IOException("a footer of " + length + " bytes is over 64 MiB or the file's size");
    }
    tail = lastBytes.apply(length + TRAILER);
    FileMetaData metadata =
        Util.readFileMetaData(
            new ByteArrayInputStream(tail, tail.length - TRAILER - length, length));
    Map<String, String> keys = new HashMap<>();
    for (KeyValue pair :
        Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      keys.put(pair.getKey(), Objects.requireNonNullElse(pair.getValue(), ""));
    }
    Tree tree = new Tree(metadata.getSchema().iterator());
    return new Footer(
        tree.children(tree.schema.next(), 0, 0, 0),
        metadata.getRow_groups(),
        Objects.requireNonNullElse(metadata.getColumn_orders(), List.of()),
        keys,
        Objects.requireNonNullElse(metadata.getCreated_by(), ""),
        length + TRAILER);
  }

  /** The place among some fields of each of these ids, or {@link ColumnNames#MISSING}. */
  static int[] withIds(List<Field> fields, List<StoredField> ids) {
    Map<Integer, Integer> places = new HashMap<>();
    for (int place = 0; place < fields.size(); place++) {
      SchemaElement element = fields.get(place).element();
      if (!element.isSetField_id()) {
        throw new IllegalArgumentException("column " + element.getName() + " has no field id");
      }
      Integer twin = places.put(element.getField_id(), place);
      if (twin != null && ids.stream().anyMatch(wanted -> wanted.id() == element.getField_id())) {
        throw new IllegalArgumentException(
            "columns %s and %s stand for the same field of the table"
                .formatted(fields.get(twin).name(), element.getName()));
      }
    }
    return ids.stream()
        .mapToInt(wanted -> places.getOrDefault(wanted.id(), ColumnNames.MISSING))
        .toArray();
  }

  boolean hasRows() {
    return rowGroups.stream().anyMatch(group -> group.getNum_rows() > 0);
  }

  boolean hasTypeOrder(Field leaf) {
    return leaf.chunk() < orders.size() && orders.get(leaf.chunk()).isSetTYPE_ORDER();
  }

  /** The schema is a tree in depth-first order, and only its leaves have column chunks. */
  private static final class Tree {

    final Iterator<SchemaElement> schema;
    private int leaves;

    Tree(Iterator<SchemaElement> schema) {
      this.schema = schema;
    }

    List<Field> children(SchemaElement parent, int definition, int repetition, int depth)
        throws IOException {
      if (depth > DEEPEST) {
        throw new IOException("its schema is over " + DEEPEST + " levels deep");
      }
      List<Field> children = new ArrayList<>();
      while (children.size() < parent.getNum_children()) {
        SchemaElement element = schema.next();
        FieldRepetitionType kind = element.getRepetition_type();
        int defined = definition + (kind == FieldRepetitionType.REQUIRED ? 0 : 1);
        int repeated = repetition + (kind == FieldRepetitionType.REPEATED ? 1 : 0);
        int chunk = leaves;
        leaves += element.getNum_children() == 0 && element.isSetType() ? 1 : 0;
        children.add(
            new Field(
                element,
                chunk,
                defined,
                repeated,
                children(element, defined, repeated, depth + 1)));
      }
      return children;
    }
  }
}
