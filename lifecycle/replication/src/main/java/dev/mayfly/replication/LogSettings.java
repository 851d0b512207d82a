package dev.mayfly.replication;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one member needs to start.
 *
 * @param name which of {@code members} this is
 * @param members all members, one, three or five, the same on each of them. A folder of three of
 *     the five grows once all five run with these
 * @param dir a folder for this member alone; created if missing
 * @param bindHost the address to listen on, at this member's port
 * @param secret shared by the members; it is never sent
 */
public record LogSettings(
    String name,
    List<Member> members,
    Path dir,
    String bindHost,
    String secret,
    @Nullable LogTls tls,
    LogTuning tuning) {

  public LogSettings {
    members = List.copyOf(members);
    List<String> names = members.stream().map(Member::name).distinct().toList();
    if (names.size() != members.size() || !List.of(1, 3, 5).contains(names.size())) {
      throw new IllegalArgumentException(
          "the log needs one member, three or five, with different names: " + members);
    }
    if (!names.contains(name)) {
      throw new IllegalArgumentException(name + " is not among the members " + names);
    }
    if (secret.isEmpty()) {
      throw new IllegalArgumentException("the cluster secret is empty");
    }
  }

  /** Returns the member that these settings start. */
  public Member self() {
    return members.stream().filter(member -> member.name().equals(name)).findAny().orElseThrow();
  }

  List<String> names() {
    return members.stream().map(Member::name).sorted().toList();
  }

  Quorum quorum() {
    return new Quorum(members.size());
  }

  LogSettings among(List<String> names) {
    List<Member> some = members.stream().filter(member -> names.contains(member.name())).toList();
    return new LogSettings(name, some, dir, bindHost, secret, tls, tuning);
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return name + " of " + members + " in " + dir;
  }
}
