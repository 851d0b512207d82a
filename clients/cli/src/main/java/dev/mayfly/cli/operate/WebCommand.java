package dev.mayfly.cli.operate;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.client.Profile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** {@code mayfly web}. */
@Command(description = "Print the address of the web page, with your token in it.")
public final class WebCommand extends ReportingCommand {
  @Override
  protected boolean run() throws IOException {
    // A browser never sends the fragment, so the token stays out of requests and their logs.
    String url = api().leader() + "#token=" + Profile.read(folder()).token();
    report(Map.of("url", url), List.of(url));
    return true;
  }
}
