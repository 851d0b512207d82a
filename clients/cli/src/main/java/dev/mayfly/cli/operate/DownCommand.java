package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import picocli.CommandLine.Command;

/** {@code mayfly down}. */
@Command(description = "Stop the local cluster. Its data stays.")
public final class DownCommand extends Subcommand {
  @Override
  protected boolean run() throws IOException {
    LocalCluster.open(folder()).down();
    Files.deleteIfExists(folder().resolve(UpCommand.OPTIONS_STAND));
    terminal().print("stopped; the data stays in " + folder());
    return true;
  }
}
