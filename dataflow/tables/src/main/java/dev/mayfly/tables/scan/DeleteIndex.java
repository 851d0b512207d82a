package dev.mayfly.tables.scan;

import dev.mayfly.api.task.BadInputException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ContentFileUtil;
import org.apache.iceberg.util.PartitionMap;

/**
 * Tells which of a snapshot's delete files apply to a data file, by Iceberg's rules. The library's
 * own index is reached only through its scan, which drops the bounds that hold Mayfly's checksums.
 * Once it is made, any thread may ask.
 */
final class DeleteIndex {
  private final Map<Integer, PartitionSpec> specs;

  /** Position deletes and vectors that name one data file, by its location. */
  private final Map<String, List<DeleteFile>> byFile = new HashMap<>();

  private final PartitionMap<List<DeleteFile>> byPartition;

  /** Equality deletes that were written with no partitioning. */
  private final List<DeleteFile> everywhere = new ArrayList<>();

  DeleteIndex(List<DeleteFile> deletes, Map<Integer, PartitionSpec> specs) {
    this.specs = specs;
    byPartition = PartitionMap.create(specs);
    for (DeleteFile file : deletes) {
      String named = ContentFileUtil.referencedDataFileLocation(file);
      if (named != null) {
        byFile.computeIfAbsent(named, _ -> new ArrayList<>()).add(file);
      } else if (comparesKeys(file) && specOf(file).isUnpartitioned()) {
        everywhere.add(file);
      } else {
        byPartition.computeIfAbsent(file.specId(), file.partition(), ArrayList::new).add(file);
      }
    }
  }

  private static boolean comparesKeys(DeleteFile file) {
    return file.content() == FileContent.EQUALITY_DELETES;
  }

  private PartitionSpec specOf(ContentFile<?> file) {
    return Objects.requireNonNull(specs.get(file.specId()));
  }

  List<DeleteFile> of(DataFile data) {
    List<DeleteFile> named = byFile.getOrDefault(data.location(), List.of());
    List<DeleteFile> near =
        byPartition.isEmpty() ? null : byPartition.get(data.specId(), data.partition());
    if (named.isEmpty() && near == null && everywhere.isEmpty()) {
      return named;
    }
    List<DeleteFile> vectors = named.stream().filter(ContentFileUtil::isDV).toList();
    if (vectors.size() > 1 || !vectors.stream().allMatch(each -> applies(each, data))) {
      throw new BadInputException(
          data.location() + " has two deletion vectors, or one that is older than itself.");
    }
    // A vector has all of its file's deleted positions.
    return Stream.of(named, Objects.requireNonNullElse(near, List.<DeleteFile>of()), everywhere)
        .flatMap(List::stream)
        .filter(each -> vectors.isEmpty() || comparesKeys(each) || ContentFileUtil.isDV(each))
        .filter(each -> applies(each, data))
        .toList();
  }

  /** A commit may hide positions of its own rows, but its keys are those of earlier ones. */
  private boolean applies(DeleteFile deletes, DataFile data) {
    if (!comparesKeys(deletes)) {
      return data.dataSequenceNumber() <= deletes.dataSequenceNumber();
    }
    return data.dataSequenceNumber() < deletes.dataSequenceNumber()
        && Objects.requireNonNullElse(deletes.equalityFieldIds(), List.<Integer>of()).stream()
            .allMatch(field -> mayShareAValue(field, deletes, data));
  }

  /** A null equals a null here. Bounds leave out NaN, so those of floating numbers show nothing. */
  private boolean mayShareAValue(int id, DeleteFile deletes, DataFile data) {
    Types.NestedField field = specOf(deletes).schema().findField(id);
    if (field == null
        || !(field.type() instanceof Type.PrimitiveType type)
        || type instanceof Types.FloatType
        || type instanceof Types.DoubleType
        || (field.isOptional() && mayHaveNulls(deletes, id) && mayHaveNulls(data, id))) {
      return true;
    }
    return !liesBelow(deletes, data, id, type) && !liesBelow(data, deletes, id, type);
  }

  private static boolean mayHaveNulls(ContentFile<?> file, int id) {
    return file.nullValueCounts() == null || !Objects.equals(file.nullValueCounts().get(id), 0L);
  }

  private static boolean liesBelow(
      ContentFile<?> low, ContentFile<?> high, int id, Type.PrimitiveType type) {
    ByteBuffer end = low.upperBounds() == null ? null : low.upperBounds().get(id);
    ByteBuffer start = high.lowerBounds() == null ? null : high.lowerBounds().get(id);
    return end != null
        && start != null
        && Comparators.<Object>forType(type)
                .compare(
                    Conversions.fromByteBuffer(type, end), Conversions.fromByteBuffer(type, start))
            < 0;
  }
}
