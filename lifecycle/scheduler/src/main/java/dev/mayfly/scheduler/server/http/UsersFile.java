package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.proto.UserRecord;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The users file, which names a new cluster's first users, and all users below level 7. Each
 * request reads it, since neither its time nor its size shows every change. Not thread-safe.
 */
final class UsersFile {
  private static final Logger LOG = LoggerFactory.getLogger(UsersFile.class);

  /** A file that is copied in place is cut short at first. */
  private static final Duration SETTLING = Duration.ofSeconds(1);

  private static final int ID_BYTES = 16;

  private final Path file;
  private final LongSupplier nanos;
  private byte @Nullable [] loaded;
  private long changedAt;
  private List<String> problems = List.of();
  private UserDirectory users = UserDirectory.EMPTY;

  /** The hash on a last line that a word of trust may yet follow. */
  private @Nullable String openEnded;

  /** The names on the lines that would take over a leaver's rights, by their tokens' hashes. */
  private Map<String, String> newcomers = Map.of();

  /** Reads the file, which must be there and well formed. */
  UsersFile(Path file, LongSupplier nanos) throws IOException {
    this.file = file;
    this.nanos = nanos;
    try {
      load(Files.readAllBytes(file));
    } catch (IOException e) {
      throw new IOException("cannot read the users file: " + e, e);
    }
    if (!problems.isEmpty()) {
      throw new IOException(problems.getFirst());
    }
    changedAt -= SETTLING.toNanos();
  }

  /** As of the last reading. */
  UserDirectory users() {
    return users;
  }

  /** Reads it, and refuses a token about which it is not clear. */
  void readFor(String tokenHash) {
    read();
    boolean isNamed = users.withToken(tokenHash).isPresent();
    if (users.isEmpty() || (!hasSettled() && (!isNamed || tokenHash.equals(openEnded)))) {
      throw changing();
    } else if (newcomers.containsKey(tokenHash)) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED,
          "the name %s was an earlier user's; an operator must choose another, or end its line in the users file with '# inherits'"
              .formatted(newcomers.get(tokenHash)));
    }
  }

  /**
   * All its users, and a removed one for each other name that is known to have been in use.
   *
   * @param used the names that the log mentions
   */
  List<UserRecord> toImport(Set<String> used) {
    read();
    if (!hasSettled() || users.isEmpty()) {
      throw changing();
    } else if (!problems.isEmpty()) {
      throw new RefusedException(
          Reason.CONFLICT, "the users can't move into the log, since " + problems.getFirst());
    }
    Set<String> others = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    others.addAll(used);
    for (Path names : List.of(seenFile(), file.resolveSibling("user-names"))) {
      linesOf(names).forEach(line -> others.add(line.strip().split("\\s", 2)[0]));
    }
    others.remove("");
    users.all().forEach(user -> others.remove(user.getName()));
    List<UserRecord> all = new ArrayList<>(users.all());
    others.forEach(name -> all.add(first(name, "removed").setRemoved(true).build()));
    return all;
  }

  private static RefusedException changing() {
    return RefusedException.unavailable("the scheduler's users file is being changed, or is empty");
  }

  private boolean hasSettled() {
    return nanos.getAsLong() - changedAt >= SETTLING.toNanos();
  }

  private void read() {
    try {
      byte[] bytes = Files.readAllBytes(file);
      if (!Arrays.equals(bytes, loaded)) {
        load(bytes);
        // A bad line is skipped, so that a typo cannot keep a removed user's token alive.
        problems.forEach(LOG::warn);
      }
    } catch (IOException e) {
      if (loaded != null) {
        LOG.warn("refusing every token, since the users file cannot be read: {}", e.toString());
      }
      loaded = null;
      throw RefusedException.unavailable("the scheduler cannot read its users file");
    }
  }

  private void load(byte[] bytes) {
    UserLines lines = UserLines.of(bytes);
    // Release 0.6.0 notes there "NAME left", and "NAME HASH" for each token that the leaver had.
    Set<String> seen = new HashSet<>(linesOf(seenFile()));
    Map<String, UserRecord.Builder> found = new TreeMap<>();
    newcomers = new HashMap<>();
    for (UserLines.Line line : lines.sound()) {
      String name = line.name().toLowerCase(Locale.ROOT);
      if (seen.contains(name + " left")
          && !seen.contains(name + " " + line.hash())
          && !line.inherits()) {
        newcomers.put(line.hash(), line.name());
      } else {
        UserRecord.Builder user = first(line.name(), line.trust().name());
        found
            .computeIfAbsent(user.getId(), _ -> user)
            .setTrust(line.trust())
            .setWasAdmin(line.trust() == UserRecord.Trust.ADMIN)
            .addTokenHashes(line.hash());
      }
    }
    users = UserDirectory.EMPTY.with(found.values().stream().map(each -> each.build()).toList());
    problems = lines.problems().stream().map(problem -> file + " " + problem).toList();
    openEnded = lines.openEnded();
    loaded = bytes;
    changedAt = nanos.getAsLong();
  }

  /** Every import of a line gives the same id, so that a second can't undo a removal. */
  private static UserRecord.Builder first(String name, String standing) {
    byte[] hash = Hashes.sha256().digest((name + " " + standing).getBytes(UTF_8));
    return UserRecord.newBuilder()
        .setId(HexFormat.of().formatHex(hash, 0, ID_BYTES))
        .setName(name)
        .setVersion(1);
  }

  private Path seenFile() {
    return file.resolveSibling(file.getFileName() + "-seen");
  }

  private static List<String> linesOf(Path names) {
    try {
      return Files.exists(names)
          ? new String(Files.readAllBytes(names), UTF_8).lines().toList()
          : List.of();
    } catch (IOException e) {
      throw RefusedException.unavailable("the scheduler cannot read " + names.getFileName());
    }
  }
}
