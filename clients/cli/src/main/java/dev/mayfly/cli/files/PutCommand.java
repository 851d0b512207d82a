package dev.mayfly.cli.files;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.files.Uploads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly put}. */
@Command(description = "Store a file, or the contents of a folder.")
public final class PutCommand extends ReportingCommand {
  @Parameters(index = "0", paramLabel = "LOCAL_PATH", description = "A file or a folder.")
  private Path local;

  @Parameters(index = "1", paramLabel = "KEY_PREFIX", description = "The folder to store it in.")
  private String prefix;

  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connect()) {
      List<Uploads.Uploaded> files = client.put(local, prefix);
      String size = Amounts.bytes(files.stream().mapToLong(Uploads.Uploaded::size).sum());
      String what =
          files.size() == 1
              ? files.getFirst().key()
              : Amounts.count(files.size(), "file") + " under " + prefix;
      report(files, List.of("stored " + what + " (" + size + ")"));
      return true;
    }
  }
}
