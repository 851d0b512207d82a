package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.cluster.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly start}. */
@Command(description = "Start one stopped node again.")
public final class StartCommand extends Subcommand {
  @Parameters(paramLabel = "NAME", description = "A name that 'nodes' shows.")
  private String name;

  @Override
  protected boolean run() throws IOException {
    LocalCluster.open(folder()).start(name);
    terminal().print(name + " is up");
    return true;
  }
}
