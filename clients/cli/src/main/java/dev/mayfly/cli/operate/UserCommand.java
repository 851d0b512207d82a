package dev.mayfly.cli.operate;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.NodeStatus;
import dev.mayfly.cluster.Role;
import dev.mayfly.cluster.UserAdmin;
import dev.mayfly.scheduler.api.UserList;
import dev.mayfly.scheduler.api.UserList.Trust;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code mayfly user}. */
@Command(
    description = "Manage who may use the cluster.",
    subcommands = {
      UserCommand.Add.class,
      UserCommand.Remove.class,
      UserCommand.SetTrust.class,
      UserCommand.Token.class,
      UserCommand.Listing.class
    })
public final class UserCommand {
  abstract static class OfUsers extends ReportingCommand {
    final UserAdmin users() {
      return new UserAdmin(folder(), WaitLimits.DEFAULT, terminal()::note);
    }
  }

  @Command(name = "remove", description = "Remove a user for good, and cancel their jobs.")
  static final class Remove extends OfUsers {
    @Parameters(paramLabel = "NAME", description = "The user.")
    private String name;

    @Override
    protected boolean run() throws IOException {
      users().remove(name);
      report(Map.of("name", name, "removed", true), List.of("removed " + name));
      return true;
    }
  }

  @Command(name = "trust", description = "Trust a user more or less. Less cancels their jobs.")
  static final class SetTrust extends OfUsers {
    @Parameters(index = "0", paramLabel = "NAME", description = "The user.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "TRUST",
        description = "untrusted, trusted or admin.",
        converter = TrustWord.class)
    private Trust trust;

    @Override
    protected boolean run() throws IOException {
      users().setTrust(name, trust);
      report(Map.of("name", name, "trust", trust), List.of(name + " is now " + spell(trust)));
      return true;
    }
  }

  @Command(name = "token", description = "Give a user a new token, and print it. It is not kept.")
  static final class Token extends OfUsers {
    @Parameters(paramLabel = "NAME", description = "The user.")
    private String name;

    @Option(names = "--keep-old", description = "Let their other tokens go on working.")
    private boolean keepsOthers;

    @Override
    protected boolean run() throws IOException {
      String token = users().renewToken(name, keepsOthers);
      report(Map.of("name", name, "token", token), List.of(token));
      return true;
    }
  }

  @Command(name = "list", description = "List the users, with those who were removed.")
  static final class Listing extends OfUsers {
    @Override
    protected boolean run() throws IOException {
      List<UserList.User> all = users().list().users();
      report(
          all,
          all.stream()
              .map(
                  user ->
                      "%-9s  %s"
                          .formatted(user.removed() ? "removed" : spell(user.trust()), user.name()))
              .toList());
      return true;
    }
  }

  static final class TrustWord implements ITypeConverter<Trust> {
    @Override
    public Trust convert(String word) {
      return Stream.of(Trust.values())
          .filter(trust -> spell(trust).equalsIgnoreCase(word))
          .findAny()
          .orElseThrow(() -> new TypeConversionException("it must be untrusted, trusted or admin"));
    }
  }

  private static String spell(Trust trust) {
    return trust.name().toLowerCase(Locale.ROOT);
  }

  @Command(name = "add", description = "Add a user, and print the token, which is not kept.")
  static final class Add extends OfUsers {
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
      if (profileFolder != null && Files.exists(profileFolder.resolve(Profile.FILE))) {
        throw new IOException(profileFolder + " already holds a profile");
      }
      if ((admin || trusted) && profileFolder != null && own.hasStorage() && !allBuckets) {
        KeyReach.requireOneBucket(
            folder(),
            StorageSettings.fromEnvironment(own.environment()),
            LocalCluster.find(folder())
                .filter(local -> local.spec().externalStore() == null)
                .isPresent());
      }
      Trust trust = admin ? Trust.ADMIN : trusted ? Trust.TRUSTED : Trust.UNTRUSTED;
      String token = users().add(name, trust, inherits);
      // Nothing can show the token again, so it is printed before anything else can fail.
      report(Map.of("name", name, "token", token), List.of(token));
      if (profileFolder != null) {
        (trust == Trust.UNTRUSTED ? own.through(gateways()) : own)
            .withToken(token)
            .export(profileFolder);
      }
      return true;
    }
  }
}
