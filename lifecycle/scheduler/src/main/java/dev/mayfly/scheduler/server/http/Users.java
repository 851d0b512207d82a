package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.scheduler.core.Event.Caller;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The users file. Each request reads it, since neither its time nor its size shows every change.
 * Thread-safe.
 */
public final class Users {
  private static final Logger LOG = LoggerFactory.getLogger(Users.class);

  /** A file that is copied in place is cut short at first, which looks like a removal. */
  private static final Duration SETTLING = Duration.ofSeconds(1);

  private final Path file;
  private final Leavers leavers;
  private Map<String, Access> newcomers = Map.of();
  private final byte[] gatewaySecret;
  private Map<String, Access> byTokenHash = Map.of();
  private Set<String> unclear = Set.of();
  private byte @Nullable [] loaded;
  private final LongSupplier nanos;
  private long changedAt;

  /** Tokens that are neither served nor refused until the file has settled. */
  private Set<String> inDoubt = Set.of();

  /** What the other members say of leavers. */
  private Set<String> heard = Set.of();

  /** Reads the file, which must be there and well formed. */
  public Users(Path file, String gatewaySecret) throws IOException {
    this(file, gatewaySecret, System::nanoTime);
  }

  Users(Path file, String gatewaySecret, LongSupplier nanos) throws IOException {
    this.nanos = nanos;
    this.gatewaySecret = gatewaySecret.getBytes(UTF_8);
    this.file = file;
    leavers = new Leavers(file);
    List<String> problems;
    try {
      problems = loadIfChanged();
    } catch (IOException e) {
      throw new IOException("cannot read the users file: " + e, e);
    }
    if (!problems.isEmpty()) {
      throw new IOException(problems.getFirst());
    }
  }

  /** Returns what a request with this token may do, if it is a user's. */
  synchronized Optional<Access> find(String token, @Nullable String gateway) {
    if (gateway != null && !MessageDigest.isEqual(gatewaySecret, gateway.getBytes(UTF_8))) {
      throw new RefusedException(Reason.FORBIDDEN, "the gateway's secret is not this cluster's");
    }
    if (MessageDigest.isEqual(gatewaySecret, token.getBytes(UTF_8))) {
      return Optional.of(Access.GATEWAY);
    }
    reread();
    String hash = HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
    if (inDoubt.contains(hash)) {
      throw RefusedException.unavailable(
          "the scheduler's users file is being changed, or is empty");
    }
    Access newcomer = newcomers.get(hash);
    if (newcomer != null) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED,
          "the name %s was an earlier user's; an operator must choose another, or end its line in the users file with '# inherits'"
              .formatted(newcomer.caller().analyst()));
    }
    return Optional.ofNullable(byTokenHash.get(hash))
        .map(user -> new Access(user.caller(), user.trusted(), gateway != null));
  }

  private void reread() {
    try {
      // A bad line is skipped, so that a typo cannot keep a removed user's token alive.
      loadIfChanged().forEach(LOG::warn);
    } catch (IOException e) {
      if (loaded != null) {
        LOG.warn("refusing every token, since the users file cannot be read: {}", e.toString());
      }
      loaded = null;
      throw RefusedException.unavailable("the scheduler cannot read its users file");
    }
  }

  /** The names, in lower case, that were removed or have lost trust. A bad line removes nobody. */
  synchronized Set<String> demoted() throws IOException {
    reread();
    Set<String> names = new HashSet<>(leavers.onceTrusted());
    trusted().forEach(names::remove);
    names.removeAll(unclear);
    names.retainAll(names(_ -> true).collect(Collectors.toSet()));
    names.addAll(leavers.removed());
    return names;
  }

  /** Forgets that these users, who have no such job left, were once trusted. */
  synchronized void settle(Set<String> names) throws IOException {
    Set<String> settled = new HashSet<>(names);
    trusted().forEach(settled::remove);
    leavers.forgetTrust(settled);
  }

  /** Nobody noted who left before level 6, but such a name still has its rights and jobs. */
  public synchronized void noteLeaversAmong(Set<String> names, boolean isForGood) {
    try {
      loadIfChanged().forEach(LOG::warn);
      leavers.noteLeaversAmong(names, isForGood);
    } catch (IOException e) {
      LOG.warn("the users who left before the level was raised are not noted: {}", e.toString());
    }
  }

  /** What this member tells the others of leavers. */
  synchronized List<String> ofLeavers() {
    return leavers.ofLeavers();
  }

  /** Takes what each of the other members now tells, which is nothing if it is silent. */
  synchronized void hear(Collection<Set<String>> told) throws IOException {
    Set<String> facts = Leavers.agreedAmong(told);
    if (!facts.equals(heard)) {
      heard = facts;
      reread();
      load(UserLines.of(Objects.requireNonNull(loaded)), inDoubt);
    }
  }

  /** Whether a user is there, and is no administrator. */
  synchronized boolean isOrdinary(String name) {
    return has(name)
        && byTokenHash.values().stream()
            .noneMatch(user -> user.caller().equals(new Caller(name, true)));
  }

  synchronized List<String> administrators() {
    return byTokenHash.values().stream()
        .map(Access::caller)
        .filter(Caller::admin)
        .map(Caller::analyst)
        .toList();
  }

  private Stream<String> trusted() {
    return names(Access::trusted);
  }

  private Stream<String> names(Predicate<Access> which) {
    return byTokenHash.values().stream()
        .filter(which)
        .map(user -> Leavers.lower(user.caller().analyst()));
  }

  /** As of the last request. */
  synchronized boolean has(String name) {
    return byTokenHash.values().stream().anyMatch(user -> user.caller().analyst().equals(name));
  }

  /** Refuses a role with a user's name, since its members would have that user's rights. */
  synchronized void requireNoRoleOfTheirs(Transaction transaction) {
    for (Write write : transaction.writes()) {
      EntryName taken = write.action() == Write.Action.CREATE ? write.name() : write.newName();
      if (taken != null && taken.schema().isEmpty()) {
        Json.check(
            byTokenHash.values().stream()
                .noneMatch(user -> user.caller().analyst().equalsIgnoreCase(taken.name())),
            taken.name() + " is a user, so no role can have that name");
      }
    }
  }

  /** Returns the problems of a file that has changed. */
  private List<String> loadIfChanged() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    long now = nanos.getAsLong();
    if (!Arrays.equals(bytes, loaded)) {
      UserLines lines = UserLines.of(bytes);
      load(lines, doubtfulIn(lines));
      loaded = bytes;
      changedAt = now;
      return lines.problems().stream().map(problem -> file + " " + problem).toList();
    }
    if (!inDoubt.isEmpty() && now - changedAt >= SETTLING.toNanos()) {
      UserLines lines = UserLines.of(bytes);
      if (!lines.byTokenHash().isEmpty()) {
        load(lines, Set.of());
      }
    }
    return List.of();
  }

  /** The tokens whose users the rest of a file could still keep, or trust less. */
  private Set<String> doubtfulIn(UserLines lines) {
    Set<String> doubtful = new HashSet<>(byTokenHash.keySet());
    doubtful.removeAll(lines.byTokenHash().keySet());
    String last = lines.openEnded();
    if (last != null
        && !byTokenHash.isEmpty()
        && !Objects.equals(lines.byTokenHash().get(last), byTokenHash.get(last))) {
      doubtful.add(last);
    }
    return doubtful;
  }

  private void load(UserLines lines, Set<String> doubtful) throws IOException {
    Map<String, Access> users = new HashMap<>(lines.byTokenHash());
    boolean isWhole = doubtful.isEmpty() && !users.isEmpty() && !lines.isCutOff();
    unclear = lines.unclear();
    Set<String> takenOver =
        leavers.takenOverIn(lines.sound(), name -> isWhole && !unclear.contains(name), heard);
    newcomers = new HashMap<>(users);
    newcomers
        .values()
        .removeIf(user -> !takenOver.contains(Leavers.lower(user.caller().analyst())));
    users.keySet().removeAll(newcomers.keySet());
    doubtful.forEach(hash -> users.compute(hash, (_, _) -> byTokenHash.get(hash)));
    byTokenHash = users;
    inDoubt = doubtful;
    leavers.noteTrusted(trusted());
  }
}
