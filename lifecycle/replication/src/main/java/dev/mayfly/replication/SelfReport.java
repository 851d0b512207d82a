package dev.mayfly.replication;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What this member says of itself. Thread-safe. */
record SelfReport(
    LocalRaft raft, VoteFloor floor, AddressBook addresses, LogFolder folder, Delivery delivery) {
  Report report() {
    boolean gated = !floor.isKnown();
    Position last = raft.last();
    return new Report(Math.max(raft.term(), floor.term()), last, gated, raft.info().isLeader());
  }

  /**
   * The log can change meanwhile only once this member has been let in, and is no longer judged.
   */
  History history() {
    long committed = Math.max(folder.committed(), raft.machine().appliedIndex());
    Report report = report();
    Map<Long, Opening> byIndex = new TreeMap<>();
    // Those that its log held at the start may not have been applied yet.
    folder.openings().stream()
        .filter(
            each -> each.at().index() > raft.machine().overruledIndex() && raft.holds(each.at()))
        .forEach(each -> byIndex.put(each.at().index(), each));
    raft.machine().openings().forEach(each -> byIndex.put(each.at().index(), each));

    return new History(
        report,
        delivery.isVouchedFor(),
        !report.gated() && !report.last().isBefore(floor.last()),
        committed,
        List.copyOf(byIndex.values()),
        addresses.moved());
  }
}
