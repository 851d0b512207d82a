package dev.mayfly.cli.files;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.files.FolderContents;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.scheduler.api.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly prune}. */
@Command(description = "Delete the old versions of an output, with their data.")
public final class PruneCommand extends ReportingCommand {
  @Parameters(paramLabel = "PATH", description = "An output path, or a folder of outputs.")
  private String output;

  @Option(names = "--keep", paramLabel = "N", description = "Versions to keep (default: 1).")
  private int keep = 1;

  /** The versions that were deleted: their numbers, and their manifests' keys. */
  record Result(List<Long> pruned, List<String> manifests) {}

  /** An output that may not be pruned fails the command, but does not stop the others. */
  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connect()) {
      List<Manifest> pruned = new ArrayList<>();
      List<String> paths = client.reading(() -> FolderContents.outputsAt(client.store(), output));
      int refused = 0;
      for (String path : paths) {
        try {
          pruned.addAll(client.prune(path, keep));
        } catch (RefusedException e) {
          if (paths.size() == 1 || e.refusal().reason() != Refusal.Reason.FORBIDDEN) {
            throw e;
          }
          terminal().note("mayfly: " + e.getMessage());
          refused++;
        }
      }
      String line =
          Amounts.format(
              "deleted %s of %s (%s)",
              Amounts.count(pruned.size(), "old version"),
              paths.size() == 1
                  ? paths.getFirst()
                  : Amounts.count(paths.size() - refused, "output") + " in " + output,
              Amounts.bytes(pruned.stream().mapToLong(Manifest::bytes).sum()));
      report(
          new Result(
              pruned.stream().map(Manifest::version).toList(),
              pruned.stream().map(old -> old.key().toString()).toList()),
          List.of(line));
      return refused == 0;
    }
  }
}
