package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.proto.UserRecord;
import dev.mayfly.proto.UserRecord.Trust;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.scheduler.core.Event.Caller;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whom this member serves: the users that its log, its own copy or the bucket has ever shown it.
 * The users file counts only until it knows of any. Thread-safe.
 */
public final class Users {
  /** A transaction that outlasts its gateway's token loses its sender, and is taken up again. */
  private static final Duration PROXY_LIFETIME = Duration.ofHours(12);

  private final byte[] gatewaySecret;
  private final byte[] operatorSecret;
  private final Tickets secrets;
  private final LocalUsers local;
  private final @Nullable UsersFile file;
  private Supplier<UserDirectory> log = () -> UserDirectory.EMPTY;
  private UserDirectory logged = UserDirectory.EMPTY;
  private UserDirectory known;

  /** Reads this member's copy, or else the users file, which must then be well formed. */
  public Users(Path file, Tickets secrets) throws IOException {
    this(file, secrets, System::nanoTime);
  }

  Users(Path path, Tickets secrets, LongSupplier nanos) throws IOException {
    gatewaySecret = secrets.gatewaySecret().getBytes(UTF_8);
    operatorSecret = secrets.operatorSecret().getBytes(UTF_8);
    this.secrets = secrets;
    local = new LocalUsers(path);
    UsersFile first = null;
    try {
      first = local.read().isEmpty() ? new UsersFile(path, nanos) : null;
    } catch (IOException e) {
      // The file has been put away, perhaps just now by a member that shares the folder.
      if (!local.exist()) {
        throw e;
      }
    }
    file = first;
    known = local.read();
  }

  /** Sets what gives the log's users, as far as this member has applied it. */
  public synchronized void follow(Supplier<UserDirectory> applied) {
    log = applied;
  }

  /** Empty until the file has been imported. */
  synchronized UserDirectory known() {
    UserDirectory now = log.get();
    if (!now.equals(logged)) {
      logged = now;
      known = known.with(now.all());
    }
    return known;
  }

  synchronized void learn(Collection<UserRecord> versions) {
    known = known.with(versions);
  }

  /** Brings this member's copy up to date, and learns what others have put there. */
  void keepLocally() throws IOException {
    learn(local.join(known()).all());
  }

  synchronized boolean awaitsImport() {
    return file != null && known().isEmpty();
  }

  /** Takes the file's users for good, unless any are known. */
  synchronized void importFile(Set<String> usedNames) {
    if (file != null && known().isEmpty()) {
      learn(file.toImport(usedNames));
    }
  }

  /** Returns what a request with this token may do, if it is a user's. */
  synchronized Optional<Access> find(String token, @Nullable String gateway) {
    if (gateway != null && !MessageDigest.isEqual(gatewaySecret, gateway.getBytes(UTF_8))) {
      throw new RefusedException(Reason.FORBIDDEN, "the gateway's secret is not this cluster's");
    } else if (MessageDigest.isEqual(gatewaySecret, token.getBytes(UTF_8))) {
      return Optional.of(Access.GATEWAY);
    } else if (gateway == null && MessageDigest.isEqual(operatorSecret, token.getBytes(UTF_8))) {
      return Optional.of(Access.OPERATOR);
    }
    String hash = HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
    if (file != null && known().isEmpty()) {
      file.readFor(hash);
    }
    return served()
        .withToken(hash)
        .or(() -> gateway == null ? Optional.empty() : proxiedBy(token))
        .map(
            user ->
                new Access(
                    new Caller(user.getName(), user.getTrust() == Trust.ADMIN),
                    user.getTrust() != Trust.UNTRUSTED,
                    gateway != null));
  }

  /** A token with which a gateway acts for a user, unless that user has been removed. */
  Optional<String> proxyFor(String name) {
    return present(name)
        .filter(user -> user.getName().equals(name))
        .findFirst()
        .map(user -> secrets.signProxy(user.getId(), Instant.now().plus(PROXY_LIFETIME)));
  }

  private Optional<UserRecord> proxiedBy(String token) {
    return secrets
        .userOfProxy(token, Instant.now())
        .flatMap(served()::byId)
        .filter(user -> !user.getRemoved());
  }

  private synchronized UserDirectory served() {
    return file != null && known().isEmpty() ? file.users() : known();
  }

  /** Everyone who is an administrator, or has been one since the users came into the log. */
  List<String> administrators() {
    return served().all().stream()
        .filter(UserRecord::getWasAdmin)
        .map(UserRecord::getName)
        .toList();
  }

  boolean has(String name) {
    return present(name).anyMatch(user -> user.getName().equals(name));
  }

  private Stream<UserRecord> present(String name) {
    return served().named(name).stream().filter(user -> !user.getRemoved());
  }

  /** Refuses a role with a user's name, since its members would have that user's rights. */
  void requireNoRoleOfTheirs(Transaction transaction) {
    for (Write write : transaction.writes()) {
      EntryName taken = write.action() == Write.Action.CREATE ? write.name() : write.newName();
      if (taken != null && taken.namesARole()) {
        Json.check(
            present(taken.name()).findAny().isEmpty(),
            taken.name() + " is a user, so no role can have that name");
      }
    }
  }
}
