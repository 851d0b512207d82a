package dev.mayfly.tables;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Costs;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.commit.CompactionCommit;
import dev.mayfly.tables.commit.ExpiryCommit;
import dev.mayfly.tables.commit.Retention;
import dev.mayfly.tables.metadata.FileEntries;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.DataFileSink;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.util.PartitionMap;

/** Plans the jobs that tidy a table, and change none of its rows. */
public final class Upkeep {
  /** A task writes at least one file, so it gets enough for a large one however many slots idle. */
  private static final long BYTES_PER_WRITER = 128 << 20;

  private record Candidate(DataFile entry, InputFile input) {}

  private Upkeep() {}

  /** The job that takes away a table's other snapshots, and releases what only they need. */
  public static TaskGraph expire(Table table, Retention kept) {
    return new TaskGraph(
        List.of(new ExpiryCommit(table.bucket, kept).asStage(List.of())),
        WrittenFile.EXTENSION,
        List.of());
  }

  /**
   * The job that joins a table's small files, and moves old files into its present partitioning.
   * There is none if no file would gain.
   *
   * @param rows a filter of the table. A file that may hold such a row is written again whole
   * @param smallBytes the size from which a file is large enough
   */
  public static Optional<TaskGraph> optimize(
      Table table, Plan rows, long smallBytes, Catalog catalog) throws IOException {
    List<Wanted> wanted =
        List.of(
            OverScan.of(rows, List.of())
                .orElseThrow(
                    () -> new BadInputException("The WHERE of optimize can't have a subquery."))
                .rows());
    List<Candidate> chosen = choose(table, wanted, smallBytes);
    if (chosen.isEmpty()) {
      return Optional.empty();
    }
    List<InputFile> files = chosen.stream().map(Candidate::input).toList();
    TableCommit commit =
        new CompactionCommit(
            TableWrite.append(table).commit(wanted, new Commit.Nothing()),
            files.stream().map(InputFile::key).collect(Collectors.toSet()),
            chosen.stream().allMatch(file -> isInPlace(file, table)));
    long bytes = files.stream().mapToLong(InputFile::size).sum();
    int writers = Math.clamp(bytes / BYTES_PER_WRITER, 1, Math.max(1, catalog.slots()));
    Planner.Delivery delivery =
        new Planner.Delivery(
            new Output(RowChanges.only(files, table.scan(), table), WrittenFile.EXTENSION),
            new IntoTable(
                new DataFileSink.Spec(table.layout(), table.schema().types()), false, commit));
    return Optional.of(
        Planner.planDelivery(
            Stream.of(delivery), new FewSlots(catalog, writers), Costs.of(catalog.speeds())));
  }

  /** Those of one partition follow one another. */
  private static List<Candidate> choose(Table table, List<Wanted> rows, long smallBytes) {
    PartitionMap<List<Candidate>> partitions = PartitionMap.create(table.metadata.specsById());
    for (Candidate file :
        table
            .holding(rows)
            .in(
                table.metadata.currentSnapshot(),
                entry -> new Candidate(entry.copyWithoutStats(), FileEntries.inputOf(entry)))) {
      if (file.input().size() < smallBytes || !isInPlace(file, table)) {
        partitions
            .computeIfAbsent(file.entry().specId(), file.entry().partition(), ArrayList::new)
            .add(file);
      }
    }
    return partitions.values().stream()
        .filter(files -> files.size() > 1 || !isInPlace(files.getFirst(), table))
        .flatMap(List::stream)
        .toList();
  }

  private static boolean isInPlace(Candidate file, Table table) {
    return file.entry().specId() == table.metadata.defaultSpecId();
  }

  /** Has a job planned for no more than so many workers. */
  private record FewSlots(Catalog storage, int slots) implements Catalog {
    @Override
    public List<InputFile> resolve(String location) throws IOException {
      return storage.resolve(location);
    }

    @Override
    public InputStream read(InputFile file, long offset, long length) throws IOException {
      return storage.read(file, offset, length);
    }

    @Override
    public Speeds speeds() {
      return storage.speeds();
    }
  }
}
