package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.OutsideLedger;
import dev.mayfly.proto.OutsideRequest;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * What the cluster has sent to the tables of other catalogs, as of one commit. They go by UUID, so
 * that no rename and no second attachment of a catalog gives a table two.
 */
public final class Ledgers {
  /**
   * Past this the least recently written is forgotten, and its next write needs an administrator.
   */
  private static final int MOST = 20_000;

  private final SequencedMap<String, OutsideLedger> byTable = new LinkedHashMap<>();
  private final Map<String, OutsideLedger> open = new TreeMap<>();

  public OutsideLedger of(String uuid) {
    return byTable.getOrDefault(uuid, OutsideLedger.newBuilder().setUuid(uuid).build());
  }

  /** With the most recently changed at the end. */
  public Collection<OutsideLedger> all() {
    return Collections.unmodifiableCollection(byTable.values());
  }

  /** Those that have an unsettled request. */
  public List<OutsideLedger> open() {
    return List.copyOf(open.values());
  }

  /** The one whose unsettled request has this name. */
  public Optional<OutsideLedger> awaiting(String request) {
    return open.values().stream()
        .filter(each -> each.getUnsettled().getName().equals(request))
        .findAny();
  }

  public Optional<OutsideRequest> requestOf(String job) {
    return open.values().stream()
        .map(OutsideLedger::getUnsettled)
        .filter(each -> each.getJob().equals(job))
        .findAny();
  }

  void put(OutsideLedger ledger) {
    byTable.putLast(ledger.getUuid(), ledger);
    if (ledger.hasUnsettled()) {
      open.put(ledger.getUuid(), ledger);
    } else {
      open.remove(ledger.getUuid());
    }
    if (byTable.size() > MOST) {
      byTable.values().stream()
          .filter(each -> !each.hasUnsettled() && !each.getInDoubt())
          .findFirst()
          .ifPresent(oldest -> byTable.remove(oldest.getUuid()));
    }
  }
}
