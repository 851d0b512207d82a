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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The users file. Each request reads it, since neither its time nor its size shows every change.
 * Thread-safe.
 */
public final class Users {
  private static final Logger LOG = LoggerFactory.getLogger(Users.class);
  private static final Pattern LINE =
      Pattern.compile(
          "(\\S{1,64})\\s+(\\p{XDigit}{64})(?:\\s+(admin|untrusted))?(?:\\s+#.*)?", Pattern.DOTALL);

  private static final Pattern INHERITS = Pattern.compile("\\s#\\s*inherits\\b");
  private static final String NOT_UTF_8 = "\uFFFD";

  private final Path file;
  private final Leavers leavers;
  private Map<String, Access> newcomers = Map.of();
  private final byte[] gatewaySecret;
  private Map<String, Access> byTokenHash = Map.of();
  private boolean isWellFormed;
  private byte @Nullable [] loaded;

  /** The most that each user has been trusted, since {@link #settle} was last called for them. */
  private final Map<String, Integer> highest = new HashMap<>();

  /** Reads the file, which must be there and well formed. */
  public Users(Path file, String gatewaySecret) throws IOException {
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
    Access newcomer = newcomers.get(hash);
    if (newcomer != null) {
      throw new RefusedException(
          Reason.FORBIDDEN,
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

  /** The users whom this process has seen removed or trusted less. A bad line removes nobody. */
  synchronized Set<String> demoted() {
    reread();
    Map<String, Integer> now = trust();
    return highest.entrySet().stream()
        .filter(user -> isWellFormed && now.getOrDefault(user.getKey(), 0) < user.getValue())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Forgets that a user was once trusted more. */
  synchronized void settle(String name) {
    highest.compute(name, (_, _) -> trust().get(name));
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

  private Map<String, Integer> trust() {
    return byTokenHash.values().stream()
        .collect(
            Collectors.toMap(
                user -> user.caller().analyst(),
                user -> user.caller().admin() ? 3 : user.trusted() ? 2 : 1,
                Math::max));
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

  private List<String> loadIfChanged() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (Arrays.equals(bytes, loaded)) {
      return List.of();
    }
    Map<String, Access> users = new HashMap<>();
    List<String> problems = new ArrayList<>();
    List<Leavers.Line> sound = new ArrayList<>();
    List<String> lines = new String(bytes, UTF_8).lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).replace("\uFEFF", "").strip();
      Matcher user = LINE.matcher(line);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      if (!user.matches() || user.group(1).contains(NOT_UTF_8)) {
        problems.add(
            file + " line " + (i + 1) + " is not like NAME SHA256_OF_TOKEN [admin|untrusted]");
      } else if (users.putIfAbsent(
              user.group(2).toLowerCase(Locale.ROOT),
              new Access(
                  new Caller(user.group(1), "admin".equals(user.group(3))),
                  !"untrusted".equals(user.group(3)),
                  false))
          != null) {
        problems.add(file + " line " + (i + 1) + " repeats an earlier line's token");
      } else {
        sound.add(
            new Leavers.Line(
                user.group(1),
                user.group(2).toLowerCase(Locale.ROOT),
                INHERITS.matcher(line).find()));
      }
    }
    isWellFormed = problems.isEmpty() && !users.isEmpty();
    Set<String> takenOver = leavers.takenOverIn(sound, isWellFormed);
    newcomers = new HashMap<>(users);
    newcomers
        .values()
        .removeIf(user -> !takenOver.contains(user.caller().analyst().toLowerCase(Locale.ROOT)));
    users.keySet().removeAll(newcomers.keySet());
    byTokenHash = users;
    trust().forEach((name, now) -> highest.merge(name, now, Math::max));
    loaded = bytes;
    return problems;
  }
}
