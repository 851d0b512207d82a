package dev.mayfly.tables;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.commit.JointCommit;
import dev.mayfly.tables.commit.PrivateCommit;
import dev.mayfly.tables.commit.StatementsCommit;
import dev.mayfly.tables.scan.SnapshotIndex;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** Plans one job for the writes of several statements. They all read the tables as they are now. */
public final class TableWrites {
  /** One statement's write, and the ways to compute its rows, the best first. */
  public record Rows(TableWrite write, Stream<Plan> ways) {}

  private TableWrites() {}

  /**
   * Its commit stage takes the tables in the order in which they are first written. A later write
   * of the same table must be an append.
   */
  public static TaskGraph plan(List<Rows> all, Tuning tuning, Catalog catalog, Costs costs)
      throws IOException {
    return all.size() == 1
        ? all.getFirst().write().plan(all.getFirst().ways(), tuning, catalog, costs)
        : plan(all, parts -> new JointCommit(List.copyOf(parts), 0), tuning, catalog, costs);
  }

  /** Plans a phase that ends in a {@link PrivateCommit} of the same tables, in the same order. */
  public static TaskGraph planPrivately(List<Rows> all, Catalog catalog) throws IOException {
    Map<String, Table> tables = new HashMap<>();
    all.forEach(rows -> tables.put(rows.write().tableId(), rows.write().table()));
    UnaryOperator<JointCommit.Written> fromItsHead =
        part -> {
          Commit own = part.commit();
          String head =
              TableMetadataParser.toJson(
                  Objects.requireNonNull(tables.get(own.planned().uuid())).metadata);
          return new JointCommit.Written(
              new Commit(
                  own.table(),
                  own.bucket(),
                  own.prefixes(),
                  own.planned(),
                  head,
                  own.reads(),
                  own.removal(),
                  Commit.Terms.NONE),
              part.inputs(),
              List.of());
        };
    return plan(
        all,
        parts -> new PrivateCommit(parts.stream().map(fromItsHead).toList()),
        Tuning.AUTOMATIC,
        catalog,
        Costs.of(catalog.speeds()));
  }

  /** A table that a transaction commits. */
  public record Committed(PrivateTable table, Commit.Terms terms) {}

  /**
   * Plans the last phase of a transaction.
   *
   * @param all they may write only tables that are {@linkplain PrivateTable#isUntouched untouched}
   * @param tables in the order of the transaction's writes
   * @param earlierRows the count of the earlier phases
   */
  public static TaskGraph planLast(
      List<Rows> all, List<Committed> tables, long earlierRows, Catalog catalog)
      throws IOException {
    Function<List<JointCommit.Written>, StatementsCommit> ending =
        parts -> {
          Map<String, JointCommit.Written> written =
              parts.stream()
                  .collect(Collectors.toMap(part -> part.commit().planned().uuid(), part -> part));
          return new JointCommit(
              tables.stream().map(each -> each.table().partOf(written, each.terms())).toList(),
              earlierRows);
        };
    return all.isEmpty()
        ? new TaskGraph(
            List.of(ending.apply(List.of()).asStage(List.of())), WrittenFile.EXTENSION, List.of())
        : plan(all, ending, Tuning.AUTOMATIC, catalog, Costs.of(catalog.speeds()));
  }

  private static TaskGraph plan(
      List<Rows> all,
      Function<List<JointCommit.Written>, StatementsCommit> ending,
      Tuning tuning,
      Catalog catalog,
      Costs costs)
      throws IOException {
    if (all.size() == 1) {
      TableWrite only = all.getFirst().write();
      return Planner.planDelivery(
          all.getFirst()
              .ways()
              .map(rows -> ended(only.delivery(rows, tuning, catalog.slots()), ending)),
          catalog,
          costs);
    }
    List<TableWrite> writes = all.stream().map(Rows::write).toList();
    List<Plan> plans = all.stream().map(each -> each.ways().findFirst().orElseThrow()).toList();
    List<Planner.Delivery> deliveries = new ArrayList<>();
    Map<String, JointCommit.Written> tables = new LinkedHashMap<>();
    Map<String, BitSet> readers = readersByTable(plans);
    for (int index = 0; index < all.size(); index++) {
      TableWrite write = writes.get(index);
      Planner.Delivery delivery = write.delivery(plans.get(index), tuning, catalog.slots());
      deliveries.add(delivery);
      JointCommit.Written part = tables.get(write.tableId());
      if (part == null) {
        int own = index;
        List<Plan> others =
            readers.getOrDefault(write.tableId(), new BitSet()).stream()
                .filter(reader -> reader != own)
                .mapToObj(plans::get)
                .toList();
        part =
            new JointCommit.Written(
                (Commit) ((IntoTable) delivery.destination()).commit(),
                new ArrayList<>(),
                others.stream().flatMap(plan -> write.readsOf(plan).stream()).toList());
        tables.put(write.tableId(), part);
      } else if (!write.isAppend() || write.isLoad()) {
        throw new IllegalArgumentException("only an append may follow a write of its table");
      }
      part.inputs().add(index);
    }
    Ending last =
        new Ending(
            ending.apply(List.copyOf(tables.values())),
            deliveries.stream()
                .<@Nullable ChangedFiles>map(each -> ((IntoTable) each.destination()).changed())
                .toList());
    return Planner.planTogether(deliveries, last, catalog, costs);
  }

  private static Planner.Delivery ended(
      Planner.Delivery plain, Function<List<JointCommit.Written>, StatementsCommit> ending) {
    IntoTable into = (IntoTable) plain.destination();
    var part = new JointCommit.Written((Commit) into.commit(), List.of(0), List.of());
    return new Planner.Delivery(
        plain.output(), new IntoTable(into.sink(), into.changed(), ending.apply(List.of(part))));
  }

  /** For each table's id, the places of the plans that scan it. */
  private static Map<String, BitSet> readersByTable(List<Plan> plans) {
    Map<String, BitSet> readers = new HashMap<>();
    for (int at = 0; at < plans.size(); at++) {
      for (Plan step : Plans.steps(plans.get(at))) {
        if (step instanceof Plan.Scan scan && scan.index() instanceof SnapshotIndex index) {
          readers.computeIfAbsent(index.identity().table(), _ -> new BitSet()).set(at);
        }
      }
    }
    return readers;
  }
}
