package dev.mayfly.tables.scan;

import dev.mayfly.tables.metadata.TableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.ManifestFileUtil;
import org.apache.iceberg.util.PartitionSet;
import org.jspecify.annotations.Nullable;

/**
 * The data files that may hold a row that passes a filter, each with its delete files, in Mayfly's
 * own tables and in others'. It reads only the manifests whose ranges of partitions allow that.
 *
 * @param specs the table's, with the columns by which to read manifests
 * @param partitions the only ones to look in, or null for all
 */
public record FileChoice(
    TableMetadata table,
    Map<Integer, PartitionSpec> specs,
    FileIO storage,
    Expression filter,
    @Nullable PartitionSet partitions) {
  private static final int CONCURRENT_READS = 16;

  public FileChoice(TableMetadata table, FileIO storage, Expression filter) {
    this(table, storage, filter, null);
  }

  public FileChoice(
      TableMetadata table, FileIO storage, Expression filter, @Nullable PartitionSet partitions) {
    this(table, table.specsById(), storage, filter, partitions);
  }

  /** A snapshot's manifests of both kinds, the oldest first. */
  public List<ManifestFile> manifestsOf(@Nullable Snapshot snapshot) {
    if (snapshot == null) {
      return List.of();
    }
    // The library fills a snapshot's lists on first use, with no lock of its own.
    synchronized (snapshot) {
      return snapshot.allManifests(storage).reversed();
    }
  }

  /** What is wanted of each chosen file of a snapshot. An entry is large, with all its bounds. */
  public <T> List<T> withDeletesIn(
      @Nullable Snapshot snapshot, BiFunction<DataFile, List<DeleteFile>, T> wanted) {
    return isEmpty()
        ? List.of()
        : paired(manifestsOf(snapshot), reader -> reader.filterRows(filter), wanted);
  }

  /**
   * The same, for a change. It leaves other engines' delete files as they are, so they are left
   * out.
   */
  public <T> List<T> in(@Nullable Snapshot snapshot, Function<TableFile, T> wanted) {
    if (storage instanceof SharedStorage shared) {
      return dataIn(
          isEmpty() ? List.of() : manifestsOf(snapshot),
          data -> wanted.apply(new TableFile(shared.keyOf(data.location()), data, null)));
    }
    return withDeletesIn(snapshot, (data, deletes) -> wanted.apply(TableFile.of(data, deletes)));
  }

  /** The same for every file of the partitions that may pass, whatever its bounds are. */
  public <T> List<T> withWholePartitionsIn(
      @Nullable Snapshot snapshot, Function<TableFile, T> wanted) {
    return paired(
        manifestsOf(snapshot),
        this::byPartition,
        (data, deletes) -> wanted.apply(TableFile.of(data, deletes)));
  }

  private <T> List<T> paired(
      List<ManifestFile> manifests,
      UnaryOperator<ManifestReader<DataFile>> choice,
      BiFunction<DataFile, List<DeleteFile>, T> wanted) {
    DeleteIndex deletes = new DeleteIndex(deletesIn(manifests, DeleteFile::copy), specs);
    return dataIn(manifests, choice, data -> wanted.apply(data, deletes.of(data)));
  }

  /** What is wanted of each chosen data file in some manifests. */
  public <T> List<T> dataIn(List<ManifestFile> manifests, Function<DataFile, T> wanted) {
    return dataIn(manifests, reader -> reader.filterRows(filter), wanted);
  }

  private <T> List<T> dataIn(
      List<ManifestFile> manifests,
      UnaryOperator<ManifestReader<DataFile>> choice,
      Function<DataFile, T> wanted) {
    return read(
        manifests,
        ManifestContent.DATA,
        each -> choice.apply(ManifestFiles.read(each, storage, specs)),
        wanted);
  }

  /** The same for each delete file of the partitions that may pass. */
  public <T> List<T> deletesIn(List<ManifestFile> manifests, Function<DeleteFile, T> wanted) {
    return read(
        manifests,
        ManifestContent.DELETES,
        each -> byPartition(ManifestFiles.readDeleteManifest(each, storage, specs)),
        wanted);
  }

  private <F extends ContentFile<F>> ManifestReader<F> byPartition(ManifestReader<F> reader) {
    return reader.filterPartitions(Projections.inclusive(reader.spec()).project(filter));
  }

  private <F extends ContentFile<F>, T> List<T> read(
      List<ManifestFile> manifests,
      ManifestContent content,
      Function<ManifestFile, ManifestReader<F>> opener,
      Function<F, T> wanted) {
    Map<Integer, ManifestEvaluator> bySpec = new HashMap<>();
    return manifests.stream()
        .filter(each -> each.content() == content)
        .filter(each -> each.hasAddedFiles() || each.hasExistingFiles())
        .filter(each -> bySpec.computeIfAbsent(each.partitionSpecId(), this::evaluator).eval(each))
        .filter(
            each -> partitions == null || ManifestFileUtil.canContainAny(each, partitions, specs))
        .gather(Gatherers.mapConcurrent(CONCURRENT_READS, each -> read(opener.apply(each), wanted)))
        .flatMap(List::stream)
        .toList();
  }

  /** Whether it chooses nothing, in any snapshot. */
  public boolean isEmpty() {
    return filter.op() == Expression.Operation.FALSE
        || (partitions != null && partitions.isEmpty());
  }

  private ManifestEvaluator evaluator(int spec) {
    return ManifestEvaluator.forRowFilter(filter, specs.get(spec), true);
  }

  private <F extends ContentFile<F>, T> List<T> read(
      ManifestReader<F> reader, Function<F, T> wanted) {
    try (reader) {
      List<T> found = new ArrayList<>();
      for (F file : reader) {
        if (partitions == null || partitions.contains(file.specId(), file.partition())) {
          found.add(wanted.apply(file));
        }
      }
      return found;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
