package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.ChangeUsers;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.UserRecord;
import dev.mayfly.proto.UserRecord.Trust;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.UserList;
import dev.mayfly.scheduler.api.UserList.Action;
import dev.mayfly.scheduler.api.UserList.Change;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.catalog.Names;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;

/** Lists and changes the users, for administrators. */
record UserRoutes(Driver driver, ReplicatedLog log, UserKeeper keeper) {
  private static final int MOST_USERS = 20_000;
  private static final int MOST_TOKENS = 8;
  private static final int MOST_TRIES = 20;
  private static final int NAME_CHARACTERS = 64;

  UserList list(Call call) {
    call.requireAdmin();
    return listOf(logged());
  }

  UserList change(Call call) {
    call.requireAdmin();
    Change asked = call.json(Change.class);
    String name = Json.text(asked.name(), "name", NAME_CHARACTERS);
    var _ = Json.required(asked.action(), "action");
    UserDirectory now = logged();
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      List<UserRecord> versions = versionsFor(asked, now);
      if (versions.isEmpty()) {
        try {
          keeper.secure(now.named(name));
        } catch (IOException e) {
          throw RefusedException.unavailable(
              "the change counts, but storage has yet to take its copy: " + e.getMessage());
        }
        return listOf(now);
      }
      now =
          keeper.append(
              ChangeUsers.newBuilder()
                  .addAllUsers(versions)
                  .setBasis(now.basis())
                  .setAskedBy(call.caller().analyst()));
    }
    throw RefusedException.unavailable("other requests keep changing the users");
  }

  /** A bucket that has users must be asked before the file is. */
  private UserDirectory logged() {
    Call.confirmLead(log);
    int level = await(driver.query(core -> core.state().level()));
    if (level < UserDirectory.LEVEL) {
      throw conflict(
          "at level %d the users are the lines of each scheduler's users file; edit that, or finish the upgrade"
              .formatted(level));
    }
    try {
      if (await(driver.query(core -> core.state().users().isEmpty()))) {
        keeper.compare();
      }
    } catch (IOException e) {
      throw RefusedException.unavailable("storage fails: " + e.getMessage());
    }
    return keeper.logKnown();
  }

  /** What the log must still get for the users to be as asked. */
  private List<UserRecord> versionsFor(Change asked, UserDirectory now) {
    List<UserRecord> named = now.named(asked.name());
    List<UserRecord> present = named.stream().filter(user -> !user.getRemoved()).toList();
    Optional<UserRecord> holder = Optional.ofNullable(asked.tokenHash()).flatMap(now::withToken);
    if (holder.isPresent() && !present.contains(holder.get())) {
      throw conflict("another user has that token");
    } else if (asked.action() == Action.ADD || asked.action() == Action.INHERIT) {
      return holder.isPresent() ? List.of() : List.of(newUser(asked, now));
    } else if (asked.action() == Action.REMOVE ? named.isEmpty() : present.isEmpty()) {
      throw new RefusedException(Reason.NOT_FOUND, "there is no user '" + asked.name() + "'");
    }
    return present.stream()
        .filter(user -> !changed(user, asked).build().equals(user))
        .map(user -> changed(user, asked).setVersion(user.getVersion() + 1).build())
        .toList();
  }

  private UserRecord.Builder changed(UserRecord user, Change asked) {
    UserRecord.Builder next = user.toBuilder();
    return switch (asked.action()) {
      case REMOVE -> next.setRemoved(true).clearTokenHashes();
      case SET_TOKEN -> next.clearTokenHashes().addTokenHashes(hashIn(asked));
      case ADD_TOKEN -> {
        if (user.getTokenHashesList().contains(hashIn(asked))) {
          yield next;
        } else if (user.getTokenHashesCount() >= MOST_TOKENS) {
          throw conflict("a user may have " + MOST_TOKENS + " tokens");
        }
        yield next.addTokenHashes(hashIn(asked));
      }
      case SET_TRUST, ADD, INHERIT -> {
        Trust trust = loggedFormOf(Json.required(asked.trust(), "trust"));
        if (trust == Trust.UNTRUSTED && user.getTrust() != Trust.UNTRUSTED) {
          next.setTrustedUntilMs(driver.now().toEpochMilli());
        }
        yield next.setTrust(trust).setWasAdmin(user.getWasAdmin() || trust == Trust.ADMIN);
      }
    };
  }

  private static String hashIn(Change asked) {
    String hash = Json.required(asked.tokenHash(), "tokenHash");
    Json.check(
        hash.matches("[0-9a-f]{64}"), "tokenHash must be a SHA-256 in lower-case hexadecimal");
    return hash;
  }

  /** Rights, outputs and jobs go by name, so a name serves twice only if the caller says so. */
  private UserRecord newUser(Change asked, UserDirectory now) {
    String name = asked.name();
    String problem = Change.problemWith(name);
    Json.check(problem == null, String.valueOf(problem));
    List<UserRecord> named = now.named(name);
    if (named.stream().anyMatch(user -> !user.getRemoved())) {
      throw conflict("there is already a user '" + name + "'");
    } else if (now.all().size() >= MOST_USERS) {
      throw conflict("a cluster may have had " + MOST_USERS + " users");
    }
    Optional<String> use =
        await(driver.query(core -> useOf(name, core.state().catalog().sealed())))
            .or(() -> named.stream().findAny().map(_ -> "was an earlier user's"));
    if (use.isPresent() && asked.action() != Action.INHERIT) {
      throw conflict(
          "the name '%s' %s; choose another, or add --inherit if this user is to have all that it has"
              .formatted(name, use.get()));
    }
    UserRecord user =
        UserRecord.newBuilder()
            .setId(UUID.randomUUID().toString().replace("-", ""))
            .setName(name)
            .setVersion(1)
            .addTokenHashes(hashIn(asked))
            .build();
    return changed(user, asked).build();
  }

  private static Optional<String> useOf(String name, Entries catalog) {
    if (catalog.byName(NameSpec.newBuilder().setName(name.toLowerCase(Locale.ROOT)).build())
        != null) {
      throw conflict("'" + name + "' is a role, so no user can have that name");
    }
    return catalog.all().stream()
        .filter(
            entry ->
                entry.getOwner().equalsIgnoreCase(name)
                    || entry.getGrantsList().stream()
                        .anyMatch(grant -> grant.getGrantee().equalsIgnoreCase(name)))
        .map(CatalogRecord::getName)
        .map(on -> "already has rights on " + Names.of(on))
        .findFirst();
  }

  private static UserList listOf(UserDirectory users) {
    return new UserList(
        users.all().stream()
            .map(
                user ->
                    new UserList.User(
                        user.getId(),
                        user.getName(),
                        apiFormOf(user.getTrust()),
                        user.getTokenHashesCount(),
                        user.getRemoved()))
            .sorted(Comparator.comparing(UserList.User::name, String.CASE_INSENSITIVE_ORDER))
            .toList());
  }

  private static Trust loggedFormOf(UserList.Trust trust) {
    return switch (trust) {
      case UNTRUSTED -> Trust.UNTRUSTED;
      case TRUSTED -> Trust.TRUSTED;
      case ADMIN -> Trust.ADMIN;
    };
  }

  private static UserList.Trust apiFormOf(Trust trust) {
    return switch (trust) {
      case UNTRUSTED, UNRECOGNIZED -> UserList.Trust.UNTRUSTED;
      case TRUSTED -> UserList.Trust.TRUSTED;
      case ADMIN -> UserList.Trust.ADMIN;
    };
  }

  private static RefusedException conflict(String message) {
    return new RefusedException(Reason.CONFLICT, message);
  }
}
