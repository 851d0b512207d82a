package dev.mayfly.protocol;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SetAside;
import dev.mayfly.proto.TablePart;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Counts a job's bad records exactly, without holding them. A task's count is committed and rolled
 * back with its checkpoints, so a scan counts each record once. All scans of one part of a table
 * set aside the same records, so of those only the one that has got furthest counts.
 */
final class SetAsideCounts {
  private static final int BILLION_DIGITS = 9;
  private static final Comparator<TablePart> TABLES =
      Comparator.comparing(TablePart::getTable).thenComparingInt(TablePart::getDeclaration);
  private static final Comparator<Count> FURTHEST =
      Comparator.comparingLong(Count::bad).thenComparingLong(Count::records);

  private record Count(long bad, long records) {
    Count plus(Count other) {
      return new Count(bad + other.bad, records + other.records);
    }
  }

  /** A table that has more bad records than it allows, and the sentence that says so. */
  record Excess(String table, String message) {}

  private final SortedMap<Long, List<SetAside>> byTask = new TreeMap<>();

  /** The sums of {@link #byTask}, by part and then by scan. */
  private final SortedMap<TablePart, SortedMap<Integer, Count>> sums =
      new TreeMap<>(TABLES.thenComparingInt(TablePart::getPart));

  void add(SetAside found) {
    List<SetAside> own =
        byTask.computeIfAbsent(key(found.getStage(), found.getTask()), _ -> new ArrayList<>(1));
    sum(found, 1);
    for (int index = 0; index < own.size(); index++) {
      SetAside earlier = own.get(index);
      if (earlier.getPart().equals(found.getPart()) && earlier.getScan() == found.getScan()) {
        own.set(
            index,
            earlier.toBuilder()
                .setRecords(earlier.getRecords() + found.getRecords())
                .addAllLists(found.getListsList())
                .build());
        return;
      }
    }
    own.add(found);
  }

  void forget(int stage, int task) {
    of(stage, task).forEach(each -> sum(each, -1));
    byTask.remove(key(stage, task));
  }

  List<SetAside> of(int stage, int task) {
    return byTask.getOrDefault(key(stage, task), List.of());
  }

  List<SetAside> all() {
    return byTask.values().stream().flatMap(List::stream).toList();
  }

  private static long key(int stage, int task) {
    return (long) stage << Integer.SIZE | task;
  }

  private static int scanOf(SetAside found) {
    return found.getScan() == 0 ? -1 - found.getStage() : found.getScan();
  }

  private void sum(SetAside found, int sign) {
    long bad = found.getListsList().stream().mapToLong(ObjectRef::getRows).sum();
    sums.computeIfAbsent(found.getPart(), _ -> new TreeMap<>())
        .merge(scanOf(found), new Count(sign * bad, sign * found.getRecords()), Count::plus);
  }

  private Map.Entry<Integer, Count> furthest(TablePart part) {
    return sums.getOrDefault(part, new TreeMap<>()).entrySet().stream()
        .max(Map.Entry.comparingByValue(FURTHEST))
        .orElseThrow();
  }

  long total() {
    return sums.keySet().stream().mapToLong(part -> furthest(part).getValue().bad()).sum();
  }

  /** The objects that list each bad record once. */
  List<ObjectRef> lists() {
    return all().stream()
        .filter(each -> scanOf(each) == furthest(each.getPart()).getKey())
        .flatMap(each -> each.getListsList().stream())
        .toList();
  }

  /** Finds a table over its limit. A share can be judged only once all the input has been read. */
  Optional<Excess> excess(boolean allRead) {
    SortedMap<TablePart, Count> tables = new TreeMap<>(TABLES);
    sums.keySet().forEach(part -> tables.merge(part, furthest(part).getValue(), Count::plus));
    for (Map.Entry<TablePart, Count> entry : tables.entrySet()) {
      TablePart table = entry.getKey();
      Count count = entry.getValue();
      BigDecimal share = BigDecimal.valueOf(table.getAllowedPerBillion(), BILLION_DIGITS);
      if (share.signum() == 0 && count.bad() > table.getAllowed()) {
        return Optional.of(overCount(table.getTable(), table.getAllowed()));
      }
      if (allRead
          && share.signum() > 0
          && BigDecimal.valueOf(count.bad())
                  .compareTo(share.multiply(BigDecimal.valueOf(count.records())))
              > 0) {
        return Optional.of(
            new Excess(
                table.getTable(),
                "'%s' has %s bad records among %s, which is more than max_bad_records = '%s%%' allows."
                    .formatted(
                        table.getTable(),
                        count.bad(),
                        count.records(),
                        share.movePointRight(2).stripTrailingZeros().toPlainString())));
      }
    }
    return Optional.empty();
  }

  static Excess overCount(String table, long allowed) {
    return new Excess(
        table,
        "'%s' has more bad records than max_bad_records = %s allows.".formatted(table, allowed));
  }
}
