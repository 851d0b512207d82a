package dev.mayfly.chaos;

import dev.mayfly.chaos.check.Checker;
import dev.mayfly.chaos.check.Trails;
import dev.mayfly.chaos.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    mixinStandardHelpOptions = true,
    description = "Checks a history and the members' audit trails against each promise.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "HISTORY", description = "What 'load' wrote.")
  Path history = Path.of("");

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "AUDIT", description = "Every trail.")
  List<Path> trails = new ArrayList<>();

  @Option(names = "--expect", description = "Fail if this count is zero, such as 'resumes'.")
  List<String> expected = new ArrayList<>();

  @Option(names = "--workers-spared", description = "Fail if any task restarted.")
  boolean workersSpared;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Checker checker = new Checker(History.read(history), Trails.read(trails));
    return Report.of(checker, expected, workersSpared).print(System.out, json);
  }
}
