package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.cluster.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly stop}. */
@Command(description = "Stop one node.")
public final class StopCommand extends Subcommand {
  @Parameters(paramLabel = "NAME", description = "A name that 'nodes' shows.")
  private String name;

  @Override
  protected boolean run() throws IOException {
    LocalCluster.open(folder()).stop(name);
    terminal().print(name + " is down");
    return true;
  }
}
