package dev.mayfly.cli.files;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.scheduler.api.OutputPaths;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly prune}. */
@Command(description = "Delete the old versions of an output, with their data.")
public final class PruneCommand extends ReportingCommand {
  @Parameters(paramLabel = "PATH", description = "The output path of a job.")
  private String output;

  @Option(names = "--keep", paramLabel = "N", description = "Versions to keep (default: 1).")
  private int keep = 1;

  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connect()) {
      String path = OutputPaths.normalise(output);
      List<Manifest> pruned = client.prune(path, keep);
      long bytes =
          pruned.stream()
              .flatMap(old -> old.files().stream())
              .mapToLong(Manifest.DataFile::size)
              .sum();
      String line =
          Amounts.format(
              "deleted %s of %s (%s)",
              Amounts.count(pruned.size(), "old version"), path, Amounts.bytes(bytes));
      report(Map.of("pruned", pruned.stream().map(Manifest::version).toList()), List.of(line));
      return true;
    }
  }
}
