package dev.mayfly.replication;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one member needs to start.
 *
 * @param name which of {@code members} this is
 * @param members all members, one or three, the same on each of them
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
    if (names.size() != members.size() || (names.size() != 1 && names.size() != 3)) {
      throw new IllegalArgumentException(
          "the log needs one member or three, with different names: " + members);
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

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return name + " of " + members + " in " + dir;
  }
}
