package dev.mayfly.cli;

import java.util.List;
import picocli.CommandLine.Option;

/** A command with a result to show, to people or to scripts. */
public abstract class ReportingCommand extends Subcommand {
  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  protected final boolean json() {
    return json;
  }

  /** Prints the value or the lines, as {@code --json} decides. */
  protected final void report(Object value, List<String> lines) {
    if (json) {
      terminal().json(value);
    } else {
      lines.forEach(terminal()::print);
    }
  }
}
