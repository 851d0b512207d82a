package dev.mayfly.cli.operate;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.client.Profile;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** {@code mayfly web}. */
@Command(description = "Print the address of the web page, with your token in it.")
public final class WebCommand extends ReportingCommand {
  @Override
  protected boolean run() throws IOException {
    // A browser never sends the fragment, so the token stays out of requests and their logs.
    URI leader = api().leader();
    Profile profile = Profile.read(folder());
    String fragment = "#token=" + profile.token();
    List<String> others =
        profile.schedulers().stream()
            .filter(member -> !member.equals(leader))
            .map(member -> member + fragment)
            .toList();
    report(Map.of("url", leader + fragment, "others", others), List.of(leader + fragment));
    if (!others.isEmpty() && !json()) {
      terminal()
          .note(
              "an open page moves to another scheduler if this one stops; to open it then, run this"
                  + " again");
    }
    return true;
  }
}
