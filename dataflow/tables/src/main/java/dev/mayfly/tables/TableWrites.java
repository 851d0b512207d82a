package dev.mayfly.tables;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Costs;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.commit.JointCommit;
import dev.mayfly.tables.scan.SnapshotIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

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
    if (all.size() == 1) {
      return all.getFirst().write().plan(all.getFirst().ways(), tuning, catalog, costs);
    }
    List<TableWrite> writes = all.stream().map(Rows::write).toList();
    List<Plan> plans = all.stream().map(each -> each.ways().findFirst().orElseThrow()).toList();
    List<Planner.Delivery> deliveries = new ArrayList<>();
    Map<String, JointCommit.Part> tables = new LinkedHashMap<>();
    Map<String, BitSet> readers = readersByTable(plans);
    for (int index = 0; index < all.size(); index++) {
      TableWrite write = writes.get(index);
      Planner.Delivery delivery = write.delivery(plans.get(index), tuning);
      deliveries.add(delivery);
      JointCommit.Part part = tables.get(write.tableId());
      if (part == null) {
        int own = index;
        List<Plan> others =
            readers.getOrDefault(write.tableId(), new BitSet()).stream()
                .filter(reader -> reader != own)
                .mapToObj(plans::get)
                .toList();
        part =
            new JointCommit.Part(
                (Commit) ((IntoTable) delivery.destination()).commit(),
                new ArrayList<>(),
                others.stream().flatMap(plan -> write.readsOf(plan).stream()).toList());
        tables.put(write.tableId(), part);
      } else if (!write.isAppend()) {
        throw new IllegalArgumentException("only an append may follow a write of its table");
      }
      part.inputs().add(index);
    }
    JointCommit commit = new JointCommit(List.copyOf(tables.values()));
    return Planner.planTogether(deliveries, new Committing(commit), catalog, costs);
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

  private record Committing(JointCommit commit) implements Destination.LastStage {
    @Override
    public Optional<TaskGraph.Stage> after(List<Integer> writers, List<Integer> keepers) {
      return Optional.of(commit.asStage(writers));
    }
  }
}
