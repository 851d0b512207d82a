package dev.mayfly.cluster;

import dev.mayfly.client.Profile;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.scheduler.api.UserList;
import dev.mayfly.scheduler.api.UserList.Action;
import dev.mayfly.scheduler.api.UserList.Change;
import dev.mayfly.scheduler.api.UserList.Trust;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Changes a cluster's users, with its folder's secret or else with its profile's token. */
public record UserAdmin(Path folder, WaitLimits limits, Consumer<String> notices) {
  /** From this level on, the log has the users. */
  private static final int LEVEL = 7;

  /** Where a new user must go. */
  private enum Place {
    LOG,
    FILE,
    FILE_OF_A_CLUSTER_THAT_IS_DOWN
  }

  private SchedulerApi api() throws IOException {
    return new SchedulerApi(Secrets.operatorOf(folder), limits, notices);
  }

  /** Release 0.6.0 takes only users' tokens. */
  private SchedulerApi apiOfTheProfile() throws IOException {
    return new SchedulerApi(Profile.read(folder), WaitLimits.BRIEF, notices);
  }

  public UserList list() throws IOException {
    return api().users();
  }

  public void remove(String name) throws IOException {
    var _ = api().changeUser(new Change(Action.REMOVE, name, null, null));
  }

  public void setTrust(String name, Trust trust) throws IOException {
    var _ = api().changeUser(new Change(Action.SET_TRUST, name, trust, null));
  }

  /** Returns a new token, which is not kept. */
  public String renewToken(String name, boolean keepsOthers) throws IOException {
    String token = Secrets.random();
    Action action = keepsOthers ? Action.ADD_TOKEN : Action.SET_TOKEN;
    var _ = api().changeUser(new Change(action, name, null, Users.hashOf(token)));
    return token;
  }

  /** Adds a user, and returns the token, which is not kept. */
  public String add(String name, Trust trust, boolean inherits) throws IOException {
    Place place = place();
    if (place == Place.LOG) {
      return addToLog(name, trust, inherits, Secrets.random());
    }
    if (!Users.has(folder, name)) {
      requireUnused(name, inherits, place == Place.FILE ? catalog() : List.of());
    }
    String token = Users.add(folder, name, trust, inherits);
    // The level may have risen meanwhile, and the file been read without this line.
    return place == Place.FILE && place() == Place.LOG
        ? addToLog(name, trust, inherits, token)
        : token;
  }

  private String addToLog(String name, Trust trust, boolean inherits, String token)
      throws IOException {
    Action action = inherits ? Action.INHERIT : Action.ADD;
    var _ = api().changeUser(new Change(action, name, trust, Users.hashOf(token)));
    return token;
  }

  private Place place() throws IOException {
    if (!Files.exists(folder.resolve(Users.FILE))
        || Files.exists(folder.resolve(Users.KNOWN_FILE))) {
      return Place.LOG;
    } else if (LocalCluster.isShutDown(folder)) {
      return Place.FILE_OF_A_CLUSTER_THAT_IS_DOWN;
    }
    try {
      return apiOfTheProfile().level().level() < LEVEL ? Place.FILE : Place.LOG;
    } catch (RefusedException e) {
      return Place.LOG;
    } catch (UnavailableException e) {
      notices.accept(
          "the user goes into the users file, which counts only if the cluster has yet to run at"
              + " level 7, since "
              + e.getMessage());
      return Place.FILE_OF_A_CLUSTER_THAT_IS_DOWN;
    }
  }

  private List<CatalogEntry> catalog() throws IOException {
    return apiOfTheProfile().catalog().read(CatalogRequest.EVERYTHING).entries();
  }

  /** Rights go by name. While the cluster is down, only its folder can tell of earlier users. */
  private void requireUnused(String name, boolean inherits, List<CatalogEntry> entries)
      throws IOException {
    if (entries.stream()
        .anyMatch(
            entry ->
                entry.kind() == EntryKind.ROLE && entry.name().name().equalsIgnoreCase(name))) {
      throw new IOException("'" + name + "' is a role, so no user can have that name");
    }
    Optional<String> use =
        entries.stream()
            .filter(
                entry ->
                    entry.owner().equalsIgnoreCase(name)
                        || entry.grants().stream()
                            .anyMatch(grant -> grant.grantee().equalsIgnoreCase(name)))
            .map(entry -> "already has rights on " + entry.name())
            .findFirst();
    if (!inherits && (use.isPresent() || Users.hasLeft(folder, name))) {
      throw new IOException(
          "the name '%s' %s; choose another, or add --inherit if this user is to have all that it has"
              .formatted(name, use.orElse("was an earlier user's")));
    }
  }
}
