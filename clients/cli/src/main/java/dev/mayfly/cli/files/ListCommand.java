package dev.mayfly.cli.files;

import dev.mayfly.cli.ReadingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.cli.text.Table;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.files.FolderContents;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly ls}. */
@Command(description = "List the inputs and the published outputs in a folder.")
public final class ListCommand extends ReadingCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "PATH",
      description = "A folder or a file (default: the whole bucket).")
  private String path = "";

  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connect()) {
      FolderContents contents = read(client, () -> FolderContents.of(client.store(), path));
      List<String> lines = new ArrayList<>(inputs(contents.inputs()));
      if (!contents.inputs().isEmpty() && !contents.outputs().isEmpty()) {
        lines.add("");
      }
      lines.addAll(outputs(contents.outputs()));
      if (lines.isEmpty() && contents.unreadable().isEmpty() && !path.matches("/*")) {
        throw new IOException(
            "there is no file, folder or output '" + path + "' in the cluster's bucket");
      }
      report(contents, lines);
      if (!contents.unreadable().isEmpty()) {
        throw new IOException(
            contents.unreadable().entrySet().stream()
                .map(
                    each ->
                        "the output '%s' is left out: %s".formatted(each.getKey(), each.getValue()))
                .collect(Collectors.joining("\n")));
      }
      return true;
    }
  }

  private static List<String> inputs(List<FolderContents.Input> inputs) {
    Table table = new Table().row("INPUT", "FILES", "SIZE");
    inputs.forEach(input -> table.row(input.path(), input.files(), Amounts.bytes(input.bytes())));
    return inputs.isEmpty() ? List.of() : table.lines();
  }

  private static List<String> outputs(List<FolderContents.Output> outputs) {
    Table table =
        new Table()
            .row("OUTPUT", "VERSION", "KEPT", "FORMAT", "ROWS", "SIZE", "OWNER", "PUBLISHED");
    for (FolderContents.Output output : outputs) {
      table.row(
          output.path(),
          output.version(),
          output.versions(),
          output.format(),
          Amounts.format("%,d", output.rows()),
          Amounts.bytes(output.bytes()),
          output.owner(),
          Amounts.moment(output.publishedAt()));
    }
    return outputs.isEmpty() ? List.of() : table.lines();
  }
}
