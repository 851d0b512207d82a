package dev.mayfly.cli.files;

import dev.mayfly.cli.ReadingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly get}. */
@Command(description = "Download a published result, verified.")
public final class GetCommand extends ReadingCommand {
  @Parameters(
      index = "0",
      paramLabel = "PATH",
      description = "An output path, one version's manifest, or a folder of outputs.")
  private String output;

  @Parameters(index = "1", paramLabel = "LOCAL_DIR", description = "The folder for its files.")
  private Path local;

  @Option(
      names = "--bad-records",
      description = "Download the list of the records that its job set aside instead.")
  private boolean badRecords;

  /** What was downloaded. The job and the version are null if there are several outputs. */
  record Result(
      @Nullable String job,
      @Nullable Long version,
      List<String> manifests,
      long rows,
      long bytes,
      long badRecords,
      List<String> files,
      List<Output> outputs) {}

  /** All that a program needs to read one output's local files with exact types. */
  record Output(String path, String format, List<Manifest.Column> columns, List<Part> files) {}

  record Part(String file, long rows) {}

  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connect()) {
      List<Manifest> manifests = new ArrayList<>();
      for (Manifest manifest :
          isUnchecked() ? Downloads.select(client.store(), output) : client.select(output)) {
        manifests.add(badRecords ? manifest.ofBadRecords() : manifest);
        manifests.getLast().badRecordNotice().ifPresent(terminal()::note);
      }
      List<Path> files =
          OrderlyExit.around(() -> Downloads.download(client.store(), output, manifests, local));
      Manifest only = manifests.size() == 1 ? manifests.getFirst() : null;
      Result result =
          new Result(
              only == null ? null : only.job(),
              only == null ? null : only.version(),
              manifests.stream().map(manifest -> manifest.key().toString()).toList(),
              manifests.stream().mapToLong(Manifest::rows).sum(),
              manifests.stream().mapToLong(Manifest::bytes).sum(),
              manifests.stream().mapToLong(Manifest::badRecordCount).sum(),
              files.stream().map(Path::toString).toList(),
              outputs(manifests, files));
      String line =
          Amounts.format(
              "%s in %s: %s in %s (%s)",
              only == null
                  ? "the " + manifests.size() + " outputs of " + output + " are"
                  : "version " + only.version() + " of " + only.path() + " is",
              local,
              Amounts.count(result.rows(), badRecords ? "bad record" : "row"),
              Amounts.count(files.size(), "file"),
              Amounts.bytes(result.bytes()));
      report(result, List.of(line));
      return true;
    }
  }

  private static List<Output> outputs(List<Manifest> manifests, List<Path> files) {
    Iterator<Path> local = files.iterator();
    List<Output> outputs = new ArrayList<>();
    for (Manifest manifest : manifests) {
      List<Part> parts = new ArrayList<>();
      manifest.files().forEach(each -> parts.add(new Part(local.next().toString(), each.rows())));
      outputs.add(new Output(manifest.path(), manifest.format(), manifest.columns(), parts));
    }
    return outputs;
  }
}
