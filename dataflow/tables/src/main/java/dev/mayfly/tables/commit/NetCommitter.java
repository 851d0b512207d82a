package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.row.Closures;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.load.LoadRecord;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Wanted;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;
import org.jspecify.annotations.Nullable;

/** One run of a {@link NetCommit} on one base. */
final class NetCommitter {

  private record Noted(List<Wanted> reads, Commit.Removal removal) implements Serializable {}

  private final NetCommit net;
  private final TableCommit.Base base;
  private final NextHead next;
  private final TableMetadata last;
  private final FileChoice lastFiles;
  private final RecordCommitter record;

  NetCommitter(NetCommit net, TaskContext context, TableCommit.Base base) {
    this.net = net;
    this.base = base;
    next = new NextHead(net.commit(), context, base);
    record = new RecordCommitter(next, context);
    last = TableMetadataParser.fromJson(net.head());
    lastFiles = new FileChoice(last, next.storage(), Expressions.alwaysTrue());
  }

  static Map<String, String> summaryOf(RowsUsed used) throws IOException {
    byte[] noted =
        Closures.serialize(new Noted(List.copyOf(used.reads()), used.removal()), "A statement");
    return Map.of(PrivateCommit.USED, Base64.getEncoder().encodeToString(noted));
  }

  long earliestMs() {
    return next.earliestMs();
  }

  TableCommit.Result run(long timeMs) throws IOException {
    Commit commit = net.commit();
    List<RowsUsed> uses =
        new ArrayList<>(List.of(new RowsUsed(commit.reads(), new Commit.Nothing(), List.of())));
    Snapshot start = last.currentSnapshot();
    for (;
        start != null && start.summary().containsKey(PrivateCommit.USED);
        start = parentOf(start)) {
      uses.add(usedBy(start));
    }
    Change files =
        Objects.equals(start, last.currentSnapshot())
            ? Change.NONE
            : Change.between(start, last.currentSnapshot(), lastFiles);
    Optional<String> conflict =
        Conflicts.ofDefinition(commit.planned(), next.table())
            .or(() -> catchUp(uses, files))
            .or(this::alter);
    String firstRecord = LoadRecord.locationIn(start);
    String lastRecord = LoadRecord.locationIn(last.currentSnapshot());
    boolean records = !Objects.equals(firstRecord, lastRecord);
    Long loaded = null;
    if (conflict.isEmpty()
        && uses.stream().anyMatch(use -> use.removal() instanceof Commit.Loaded)) {
      LoadRecord.Addition own =
          LoadRecord.at(lastRecord, next.storage())
              .since(LoadRecord.at(firstRecord, next.storage()));
      loaded = own.taken();
      conflict = record.conflict(start == null ? null : start.snapshotId(), firstRecord, own);
      if (conflict.isEmpty() && records) {
        record.add(own, timeMs, false);
      }
    }
    boolean addsSnapshot = records || !files.isEmpty();
    if (conflict.isPresent()) {
      return next.conflict(conflict.get());
    } else if (!addsSnapshot && net.alterations().isEmpty() && commit.created() == null) {
      return headed(
          new TableCommit.NewHead(Objects.requireNonNull(base.head()), List.of()), loaded);
    } else if (addsSnapshot) {
      next.change(files, Loads.summaryOf(Loads.listOf(commit.terms().used())));
    }
    return headed(next.store(files, timeMs), loaded);
  }

  private static TableCommit.Result headed(TableCommit.NewHead head, @Nullable Long loaded) {
    return new TableCommit.NewHeads(List.of(head), 0, List.of(), loaded);
  }

  private @Nullable Snapshot parentOf(Snapshot snapshot) {
    return snapshot.parentId() == null
        ? null
        : Objects.requireNonNull(last.snapshot(snapshot.parentId()));
  }

  private RowsUsed usedBy(Snapshot step) throws IOException {
    try {
      Noted noted =
          (Noted)
              Objects.requireNonNull(
                  Closures.deserialize(
                      Base64.getDecoder().decode(step.summary().get(PrivateCommit.USED)),
                      Noted.class.getClassLoader()));
      return new RowsUsed(
          noted.reads(),
          noted.removal(),
          noted.removal() instanceof Commit.WrittenPartitions
              ? Change.between(parentOf(step), step, lastFiles).addedData()
              : List.of());
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }

  private Optional<String> catchUp(List<RowsUsed> uses, Change files) {
    var since = new CatchUp(net.commit(), next);
    Set<String> removed = CatchUp.keysOf(files.removed().stream());
    if (net.alterations().isEmpty()) {
      return since.conflict(uses, removed);
    }
    var altering = new RowsUsed(List.of(), new Commit.Altered(net.alterations()), List.of());
    // A roll-back brings back the files that later steps remove, whatever has become of them.
    return since.conflict(
        Stream.concat(Stream.of(altering), uses.stream().map(RowsUsed::widened)).toList(),
        net.alterations().getFirst() instanceof TableChange.RollBack ? Set.of() : removed);
  }

  /**
   * The private files suit the table only if its columns, partitionings and orders get the same
   * ids.
   */
  private Optional<String> alter() {
    net.alterations().forEach(next::alter);
    TableMetadata now = next.table();
    boolean suits =
        now.schema().asStruct().equals(last.schema().asStruct())
            && last.specs().stream()
                .allMatch(
                    spec ->
                        now.spec(spec.specId()) != null
                            && now.spec(spec.specId()).fields().equals(spec.fields()))
            && last.sortOrders().stream()
                .allMatch(order -> order.equals(now.sortOrdersById().get(order.orderId())));
    return suits ? Optional.empty() : Optional.of("had its columns or partitioning changed");
  }
}
