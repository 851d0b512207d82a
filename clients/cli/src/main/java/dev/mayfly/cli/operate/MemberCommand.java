package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly member}. */
@Command(
    description = "Repair or grow the group of schedulers.",
    subcommands = {
      MemberCommand.Replace.class,
      MemberCommand.OverrideWait.class,
      GrowCommand.class,
      MemberCommand.Certify.class
    })
public final class MemberCommand {
  @Command(
      name = "replace",
      description = "Give a lost member a new address. Start it there afterwards.")
  static final class Replace extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The member's id.")
    private String name;

    @Parameters(index = "1", paramLabel = "HOST:PORT", description = "Its new Raft address.")
    private String address;

    @Override
    protected boolean run() throws IOException {
      if (!address.matches(".+:\\d{1,5}")) {
        throw new IllegalArgumentException("'" + address + "' is not HOST:PORT");
      }
      int colon = address.lastIndexOf(':');
      int port = Integer.parseInt(address.substring(colon + 1));
      SchedulerApi api = api();
      URI survivor = find(api, folder(), "other than " + name, member -> !member.equals(name));
      String host = address.substring(0, colon).replaceAll("^\\[(.*)]$", "$1");
      // The new member may start though some were not told, and that is reported as a failure.
      certify(folder(), name, host)
          .ifPresent(keystore -> terminal().printLines(steps(name, host, keystore)));
      api.replaceMember(survivor, name, host, port);
      terminal().print(name + " is now expected at " + address + "; start it there");
      return true;
    }
  }

  private static Optional<Path> certify(Path folder, String name, String host) throws IOException {
    if (!name.matches("\\w[\\w.-]*") || !host.matches("[\\w.:-]+")) {
      throw new IllegalArgumentException(
          "'" + name + " " + host + "' is not a member's name and host");
    }
    return Secrets.certify(folder, name, host);
  }

  private static String steps(String name, String host, Path keystore) {
    return """
    The cluster's certificate does not cover %s, so %s has one of its own:
      1. Copy %s to each scheduler, gateway and host, and its trust.p12 to each analyst.
      2. Start %2$s with %s=%s
      3. Once it follows, restart the other schedulers, one at a time, the gateways and the hosts.
    """
        .formatted(host, name, keystore.getParent(), Tls.KEYSTORE, keystore);
  }

  @Command(name = "certify", description = "Make a TLS certificate for a new member's host.")
  static final class Certify extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The member's id.")
    private String name;

    @Parameters(index = "1", paramLabel = "HOST", description = "Its host name or address.")
    private String host;

    @Override
    protected boolean run() throws IOException {
      terminal()
          .printLines(
              certify(folder(), name, host)
                  .map(keystore -> steps(name, host, keystore))
                  .orElse(
                      "nothing to do: the cluster's certificate covers "
                          + host
                          + ", or this folder has none that Mayfly made"));
      return true;
    }
  }

  @Command(
      name = "override",
      description = {
        "Let a restarted member take part without hearing from a member that is gone.",
        "If its own disk is old or empty, this can lose acknowledged jobs."
      })
  static final class OverrideWait extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The member that is waiting.")
    private String name;

    @Override
    protected boolean run() throws IOException {
      SchedulerApi api = api();
      api.overrideWait(find(api, folder(), name, name::equals));
      terminal().print(name + " no longer waits for the other members");
      return true;
    }
  }

  /** Finds a member that answers, by the name that it gives itself. */
  private static URI find(SchedulerApi api, Path folder, String wanted, Predicate<String> accepts)
      throws IOException {
    List<String> others = new ArrayList<>();
    for (URI url : Profile.read(folder).schedulers()) {
      try {
        String name = api.member(url).name();
        if (accepts.test(name)) {
          return url;
        }
        others.add(url + " is " + name);
      } catch (IOException e) {
        others.add(url + " does not answer");
      }
    }
    throw new IOException("found no member " + wanted + ": " + String.join(", ", others));
  }
}
