package dev.mayfly.scheduler.server.members;

import dev.mayfly.replication.LogStatus;
import dev.mayfly.replication.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The addresses that this member gives to workers and clients. Hosts come from the log, so they
 * follow a member that is replaced; ports come from the command line. Thread-safe.
 */
public final class Directory {
  private final String self;
  private final List<MemberAddress> members;
  private final List<String> dialAddresses;
  private final String scheme;
  private final Supplier<LogStatus> log;

  /**
   * @param dialAddresses what workers dial instead of the members' own addresses, in the members'
   *     order; or empty
   */
  public Directory(
      String self,
      List<MemberAddress> members,
      List<String> dialAddresses,
      boolean tls,
      Supplier<LogStatus> log) {
    this.self = self;
    this.members = List.copyOf(members);
    this.dialAddresses = List.copyOf(dialAddresses);
    this.scheme = tls ? "https://" : "http://";
    this.log = log;
  }

  public String self() {
    return self;
  }

  /** Every member's address for workers, this member's first. */
  public List<String> forWorkers() {
    LogStatus status = log.get();
    return members.stream()
        .sorted(Comparator.comparing(member -> !member.name().equals(self)))
        .map(member -> dialAddress(member, status))
        .toList();
  }

  /** Where workers should go, if another member is known to lead. */
  public Optional<String> otherLeaderForWorkers() {
    LogStatus status = log.get();
    return otherLeader(status).map(member -> dialAddress(member, status));
  }

  /** Where clients should go, if another member is known to lead. */
  public Optional<String> otherLeaderUrl() {
    LogStatus status = log.get();
    return otherLeader(status).map(member -> scheme + address(member, member.httpPort(), status));
  }

  /** Every member's API. */
  public List<String> urls() {
    LogStatus status = log.get();
    return members.stream()
        .map(member -> scheme + address(member, member.httpPort(), status))
        .toList();
  }

  /** The other members' APIs as the command line has them, which needs no log. */
  public List<String> configuredUrlsOfOthers() {
    return members.stream()
        .filter(member -> !member.name().equals(self))
        .map(member -> scheme + address(member.log(), member.httpPort()))
        .toList();
  }

  /** This member's API. */
  public String ownUrl() {
    MemberAddress own = named(self).orElseThrow();
    return scheme + address(own, own.httpPort(), log.get());
  }

  private Optional<MemberAddress> otherLeader(LogStatus status) {
    return Optional.ofNullable(status.leader())
        .filter(name -> !name.equals(self))
        .flatMap(this::named);
  }

  private Optional<MemberAddress> named(String name) {
    return members.stream().filter(member -> member.name().equals(name)).findAny();
  }

  private String dialAddress(MemberAddress member, LogStatus status) {
    return dialAddresses.isEmpty()
        ? address(member, member.workerPort(), status)
        : dialAddresses.get(members.indexOf(member));
  }

  private static String address(MemberAddress member, int port, LogStatus status) {
    Member current =
        status.members().stream()
            .filter(logged -> logged.name().equals(member.name()))
            .findAny()
            .orElse(member.log());
    return address(current, port);
  }

  private static String address(Member member, int port) {
    return new Member(member.name(), member.host(), port).address();
  }
}
