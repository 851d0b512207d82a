package dev.mayfly.cli.operate;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.client.Profile;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.NodeStatus;
import dev.mayfly.cluster.Role;
import dev.mayfly.cluster.Users;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly user}. */
@Command(description = "Manage who may use the cluster.", subcommands = UserCommand.Add.class)
public final class UserCommand {
  @Command(name = "add", description = "Add a user, and print the token, which is not kept.")
  static final class Add extends ReportingCommand {
    @Parameters(paramLabel = "NAME", description = "What jobs and fair shares are counted under.")
    private String name;

    @Option(names = "--admin", description = "Is trusted, and may cancel and replace others' work.")
    private boolean admin;

    @Option(
        names = "--trusted",
        description =
            "May run code, name locations and hold the bucket's keys, which no grant limits. Others"
                + " run only SQL, through a gateway.")
    private boolean trusted;

    @Option(
        names = "--profile-dir",
        paramLabel = "DIR",
        description = "Also write a folder for this user to pass as --cluster.")
    private @Nullable Path profileFolder;

    @Option(
        names = "--gateway",
        split = ",",
        paramLabel = "URL",
        description = "For that folder, if the user is not trusted (default: the local cluster's).")
    private List<String> gateways = new ArrayList<>();

    @Option(
        names = "--inherit",
        description = "Give the user the tables, rights and jobs that this name already has.")
    private boolean inherits;

    @Option(
        names = "--all-buckets",
        description =
            "Write a trusted user's profile even if its key can read MinIO's other buckets.")
    private boolean allBuckets;

    /** Rights go by name. While the cluster is down, only its folder can tell of earlier users. */
    private void requireUnusedName() throws IOException {
      List<CatalogEntry> entries = catalog();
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
      if (!inherits && (use.isPresent() || Users.hasLeft(folder(), name))) {
        throw new IOException(
            "the name '%s' %s; choose another, or add --inherit if this user is to have all that it has"
                .formatted(name, use.orElse("was an earlier user's")));
      }
    }

    private List<CatalogEntry> catalog() throws IOException {
      try {
        return LocalCluster.isShutDown(folder())
            ? List.of()
            : api().catalog().read(CatalogRequest.EVERYTHING).entries();
      } catch (IOException e) {
        terminal().note("could not ask whether this name has rights already: " + e.getMessage());
        return List.of();
      }
    }

    private List<String> gateways() throws IOException {
      Optional<LocalCluster> local = LocalCluster.find(folder());
      return !gateways.isEmpty() || local.isEmpty()
          ? gateways
          : local.get().nodes().stream()
              .filter(node -> node.role().equals(Role.GATEWAY.toString()))
              .map(NodeStatus::address)
              .toList();
    }

    @Override
    protected boolean run() throws IOException {
      Profile own = Profile.read(folder());
      if (!Files.exists(folder().resolve(Users.FILE))) {
        throw new IOException(folder() + " has no users file; add users in the schedulers' folder");
      }
      if (profileFolder != null && Files.exists(profileFolder.resolve(Profile.FILE))) {
        throw new IOException(profileFolder + " already holds a profile");
      }
      if (!Users.has(folder(), name)) {
        requireUnusedName();
      }
      if ((admin || trusted) && profileFolder != null && own.hasStorage() && !allBuckets) {
        KeyReach.requireOneBucket(
            folder(),
            StorageSettings.fromEnvironment(own.environment()),
            LocalCluster.find(folder())
                .filter(local -> local.spec().externalStore() == null)
                .isPresent());
      }
      Users.Trust trust =
          admin ? Users.Trust.ADMIN : trusted ? Users.Trust.TRUSTED : Users.Trust.UNTRUSTED;
      String token = Users.add(folder(), name, trust, inherits);
      // Nothing can show the token again, so it is printed before anything else can fail.
      report(Map.of("name", name, "token", token), List.of(token));
      if (profileFolder != null) {
        (trust == Users.Trust.UNTRUSTED ? own.through(gateways()) : own)
            .withToken(token)
            .export(profileFolder);
      }
      return true;
    }
  }
}
