package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.cluster.HostDrain;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly drain}. */
@Command(description = "Move the tasks off a host, so that it can be restarted with no work lost.")
public final class DrainCommand extends Subcommand {
  @Parameters(paramLabel = "HOST", description = "The host's --name.")
  private String host;

  @Override
  protected boolean run() throws IOException {
    if (!new HostDrain(api(), host).await()) {
      throw new IOException(
          "%s still has tasks after %d s; if it stops, they go on from their last checkpoints"
              .formatted(host, HostDrain.PATIENCE.toSeconds()));
    }
    terminal()
        .print(
            "no task runs on a host named %s, and none will for %d s"
                .formatted(host, HostDrain.SECONDS));
    return true;
  }
}
