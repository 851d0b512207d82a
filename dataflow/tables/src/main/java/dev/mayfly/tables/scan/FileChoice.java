package dev.mayfly.tables.scan;

import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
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
 * The data files that may hold a row that passes a filter. It reads only the manifests whose ranges
 * of partitions allow that.
 *
 * @param partitions the only ones to look in, or null for all
 */
public record FileChoice(
    TableMetadata table, FileIO storage, Expression filter, @Nullable PartitionSet partitions) {
  private static final int CONCURRENT_READS = 16;

  public FileChoice(TableMetadata table, FileIO storage, Expression filter) {
    this(table, storage, filter, null);
  }

  /** A snapshot's manifests, the oldest first. */
  public List<ManifestFile> manifestsOf(@Nullable Snapshot snapshot) {
    if (snapshot == null) {
      return List.of();
    }
    // The library fills a snapshot's lists on first use, with no lock of its own.
    synchronized (snapshot) {
      if (!snapshot.deleteManifests(storage).isEmpty()) {
        throw new BadInputException(
            "The table has delete files, which this version of Mayfly can't read.");
      }
      return snapshot.dataManifests(storage).reversed();
    }
  }

  /** What is wanted of each chosen file of a snapshot. An entry is large, with all its bounds. */
  public <T> List<T> in(@Nullable Snapshot snapshot, Function<DataFile, T> wanted) {
    return isEmpty() ? List.of() : in(manifestsOf(snapshot), wanted);
  }

  /** The same for some manifests. */
  public <T> List<T> in(List<ManifestFile> manifests, Function<DataFile, T> wanted) {
    return in(manifests, reader -> reader.filterRows(filter), wanted);
  }

  private <T> List<T> in(
      List<ManifestFile> manifests,
      UnaryOperator<ManifestReader<DataFile>> choice,
      Function<DataFile, T> wanted) {
    Map<Integer, ManifestEvaluator> bySpec = new HashMap<>();
    return manifests.stream()
        .filter(each -> each.hasAddedFiles() || each.hasExistingFiles())
        .filter(each -> bySpec.computeIfAbsent(each.partitionSpecId(), this::evaluator).eval(each))
        .filter(
            each ->
                partitions == null
                    || ManifestFileUtil.canContainAny(each, partitions, table.specsById()))
        .gather(Gatherers.mapConcurrent(CONCURRENT_READS, each -> read(each, choice, wanted)))
        .flatMap(List::stream)
        .toList();
  }

  /** The same for every file of the partitions that may pass, whatever its bounds are. */
  public <T> List<T> withWholePartitionsIn(
      @Nullable Snapshot snapshot, Function<DataFile, T> wanted) {
    return in(
        manifestsOf(snapshot),
        reader -> reader.filterPartitions(Projections.inclusive(reader.spec()).project(filter)),
        wanted);
  }

  /** Whether it chooses nothing, in any snapshot. */
  public boolean isEmpty() {
    return filter.op() == Expression.Operation.FALSE
        || (partitions != null && partitions.isEmpty());
  }

  private ManifestEvaluator evaluator(int spec) {
    return ManifestEvaluator.forRowFilter(filter, table.spec(spec), true);
  }

  private <T> List<T> read(
      ManifestFile manifest,
      UnaryOperator<ManifestReader<DataFile>> choice,
      Function<DataFile, T> wanted) {
    try (ManifestReader<DataFile> reader =
        ManifestFiles.read(manifest, storage, table.specsById())) {
      List<T> found = new ArrayList<>();
      for (DataFile file : choice.apply(reader)) {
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
