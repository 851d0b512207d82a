package dev.mayfly.cli.files;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly get}. */
@Command(description = "Download a published result, verified.")
public final class GetCommand extends ReportingCommand {
  @Parameters(index = "0", paramLabel = "PATH", description = "The output path of a job.")
  private String output;

  @Parameters(index = "1", paramLabel = "LOCAL_DIR", description = "The folder for its files.")
  private Path local;

  /** What was downloaded. */
  record Result(String job, long version, long rows, long bytes, List<String> files) {}

  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connect()) {
      Manifest manifest = client.newest(output);
      List<Path> files =
          OrderlyExit.around(() -> Downloads.download(client.store(), manifest, local));
      Result result =
          new Result(
              manifest.job(),
              manifest.version(),
              manifest.files().stream().mapToLong(Manifest.DataFile::rows).sum(),
              manifest.files().stream().mapToLong(Manifest.DataFile::size).sum(),
              files.stream().map(Path::toString).toList());
      String line =
          Amounts.format(
              "version %d of %s is in %s: %s in %s (%s)",
              result.version(),
              manifest.path(),
              local,
              Amounts.count(result.rows(), "row"),
              Amounts.count(files.size(), "file"),
              Amounts.bytes(result.bytes()));
      report(result, List.of(line));
      return true;
    }
  }
}
