package dev.mayfly.tables;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.Rewriting;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/**
 * A file that a statement may write again.
 *
 * @param file without its bounds
 * @param partition as a {@link Rewriting} knows it
 */
record FoundFile(TableFile file, InputFile input, String partition) {
  /** Those of the current snapshot that may hold some rows. */
  static List<FoundFile> in(Table table, List<Wanted> rows) {
    PartitionSpec spec = table.metadata.spec();
    if (table.shared != null) {
      return table.shared.filesHolding(
          rows,
          (data, input) ->
              new FoundFile(
                  new TableFile(input.key(), data, null), input, partitionOf(data, spec)));
    }
    return table
        .holding(rows)
        .in(
            table.metadata.currentSnapshot(),
            file ->
                new FoundFile(file.withoutStats(), file.input(), partitionOf(file.data(), spec)));
  }

  private static String partitionOf(DataFile file, PartitionSpec spec) {
    if (file.specId() != spec.specId() && !spec.fields().isEmpty()) {
      return Rewriting.MISPLACED;
    }
    List<byte @Nullable []> values = new ArrayList<>();
    for (Types.NestedField field : spec.partitionType().fields()) {
      Object value = file.partition().get(values.size(), Object.class);
      values.add(
          value == null
              ? null
              : ByteBuffers.toByteArray(Conversions.toByteBuffer(field.type(), value)));
    }
    return Rewriting.partitionOf(values);
  }
}
