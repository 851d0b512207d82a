package dev.mayfly.replication;

import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** What a leader knows of the room on the other members' disks. Thread-safe. */
final class DiskReserves implements AutoCloseable {
  private final List<Prober<String>> probers;
  private final Quorum quorum;
  private volatile List<String> shortages = List.of();

  /** Each prober's answer is a member's shortage, or empty. */
  DiskReserves(List<Prober<String>> probers, Quorum quorum) {
    this.probers = probers;
    this.quorum = quorum;
  }

  void refresh() {
    shortages =
        Prober.askAll(probers).stream()
            .map(answer -> Objects.requireNonNullElse(answer.report(), ""))
            .filter(shortage -> !shortage.isEmpty())
            .toList();
  }

  /** Empty unless the log would stop once the disks that are short have filled. */
  Optional<String> shortage() {
    List<String> known = shortages;
    return known.size() < quorum.majority()
        ? Optional.empty()
        : Optional.of(String.join(", and ", known));
  }

  @Override
  public void close() {
    probers.forEach(Prober::close);
  }
}
