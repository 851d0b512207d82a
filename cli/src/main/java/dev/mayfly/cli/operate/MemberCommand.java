package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.MemberStatus;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly member}. */
@Command(
    description = "Repair the group of schedulers.",
    subcommands = {MemberCommand.Replace.class, MemberCommand.OverrideWait.class})
public final class MemberCommand {
  @Command(name = "replace", description = "Move a member to a new machine, where it is running.")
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
      try (MayflyClient client = connect()) {
        client.api().replaceMember(name, address.substring(0, colon), port);
      }
      terminal().print(name + " is now at " + address);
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
      List<String> others = new ArrayList<>();
      for (URI url : Profile.read(folder()).schedulers()) {
        MemberStatus member;
        try {
          member = api.member(url);
        } catch (IOException e) {
          others.add(url + " does not answer");
          continue;
        }
        if (member.name().equals(name)) {
          api.overrideWait(url);
          terminal().print(name + " no longer waits for the other members");
          return true;
        }
        others.add(url + " is " + member.name());
      }
      throw new IOException("found no member '" + name + "': " + String.join(", ", others));
    }
  }
}
