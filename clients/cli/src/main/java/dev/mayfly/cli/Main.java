package dev.mayfly.cli;

import dev.mayfly.cli.files.GetCommand;
import dev.mayfly.cli.files.ListCommand;
import dev.mayfly.cli.files.PruneCommand;
import dev.mayfly.cli.files.PutCommand;
import dev.mayfly.cli.files.RemoveCommand;
import dev.mayfly.cli.jobs.CancelCommand;
import dev.mayfly.cli.jobs.JobsCommand;
import dev.mayfly.cli.jobs.LimitCommand;
import dev.mayfly.cli.jobs.LogsCommand;
import dev.mayfly.cli.jobs.ResumeCommand;
import dev.mayfly.cli.jobs.SqlCommand;
import dev.mayfly.cli.jobs.StatusCommand;
import dev.mayfly.cli.jobs.SubmitCommand;
import dev.mayfly.cli.jobs.WaitCommand;
import dev.mayfly.cli.operate.AcceptLossCommand;
import dev.mayfly.cli.operate.CreateBucketCommand;
import dev.mayfly.cli.operate.DoctorCommand;
import dev.mayfly.cli.operate.DownCommand;
import dev.mayfly.cli.operate.DrainCommand;
import dev.mayfly.cli.operate.InitCommand;
import dev.mayfly.cli.operate.LevelCommand;
import dev.mayfly.cli.operate.MemberCommand;
import dev.mayfly.cli.operate.NodesCommand;
import dev.mayfly.cli.operate.PrepareCommand;
import dev.mayfly.cli.operate.RoleCommand;
import dev.mayfly.cli.operate.SettleCommand;
import dev.mayfly.cli.operate.SpendingCommand;
import dev.mayfly.cli.operate.StartCommand;
import dev.mayfly.cli.operate.StopCommand;
import dev.mayfly.cli.operate.UpCommand;
import dev.mayfly.cli.operate.UpgradeCommand;
import dev.mayfly.cli.operate.UserCommand;
import dev.mayfly.cli.operate.WebCommand;
import dev.mayfly.cli.text.Errors;
import dev.mayfly.cli.text.Terminal;
import dev.mayfly.client.Threads;
import dev.mayfly.cluster.Installation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code mayfly} command. */
@Command(
    name = "mayfly",
    version = "Mayfly " + Installation.VERSION,
    description = "A batch dataflow engine whose tasks run on short-lived function workers.",
    footer = {
      "",
      "  demo     Run the main job under faults, and check it.",
      "  bench    Run a benchmark.",
      "  chaos    Inject faults under load, and check the promises.",
      "  scheduler, gateway, platform, host, storage, minio",
      "           Run one role in the foreground."
    })
public final class Main {
  private static final int FAILED = 1;
  private static final int BAD_USAGE = 2;

  final Terminal terminal;
  final HeadStart headStart;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The cluster's folder (default: .mayfly).")
  Path cluster = Path.of(".mayfly");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Main(Terminal terminal, HeadStart headStart) {
    this.headStart = headStart;
    this.terminal = terminal;
  }

  public static void main(String[] arguments) throws Exception {
    Threads.forOneCommand();
    if (arguments.length == 1 && arguments[0].startsWith(CommandTraining.OPTION)) {
      System.err.print(CommandTraining.run(arguments[0].equals(CommandTraining.OPTION + "sql")));
      System.exit(0);
    }
    Terminal terminal = Terminal.ofProcess();
    Optional<String> changed = Arguments.firstUndecodable(arguments);
    if (changed.isPresent()) {
      terminal.note(
          "mayfly: the argument '%s' is not %s".formatted(changed.get(), Arguments.charset()));
      System.exit(BAD_USAGE);
    }
    HeadStart start = HeadStart.of(arguments);
    System.exit(run(terminal, start, arguments));
  }

  /** Runs one command line, and returns its exit status. */
  public static int run(Terminal terminal, String... arguments) {
    return run(terminal, new HeadStart(), arguments);
  }

  private static int run(Terminal terminal, HeadStart start, String[] arguments) {
    CommandLine line = new CommandLine(new Main(terminal, start));
    Map<String, Class<?>> commands = commands();
    // Reading a command's options is most of the start-up time, so read only those in use.
    List<String> named = Arrays.stream(arguments).filter(commands::containsKey).distinct().toList();
    for (String name : named.isEmpty() ? commands.keySet() : named) {
      line.addSubcommand(name, commands.get(name));
    }
    line.setExpandAtFiles(false)
        .setOverwrittenOptionsAllowed(true)
        .setColorScheme(CommandLine.Help.defaultColorScheme(CommandLine.Help.Ansi.OFF))
        .setOut(terminal.rawOutput())
        .setParameterExceptionHandler((failure, _) -> badUsage(terminal, failure))
        .setExecutionExceptionHandler((failure, _, _) -> failed(terminal, failure));
    try {
      int status = line.execute(arguments.length == 0 ? new String[] {"--help"} : arguments);
      if (status == 0) {
        terminal.requireWritten();
      }
      return arguments.length == 0 ? BAD_USAGE : status;
    } catch (IOException e) {
      return failed(terminal, e);
    } catch (OutOfMemoryError | StackOverflowError | LinkageError | AssertionError e) {
      // Job code runs in this process while it is planned.
      return failed(terminal, e);
    }
  }

  /** In the order of the help. */
  static Map<String, Class<?>> commands() {
    Map<String, Class<?>> commands = new LinkedHashMap<>();
    commands.put("up", UpCommand.class);
    commands.put("down", DownCommand.class);
    commands.put("nodes", NodesCommand.class);
    commands.put("start", StartCommand.class);
    commands.put("stop", StopCommand.class);
    commands.put("put", PutCommand.class);
    commands.put("submit", SubmitCommand.class);
    commands.put("sql", SqlCommand.class);
    commands.put("jobs", JobsCommand.class);
    commands.put("status", StatusCommand.class);
    commands.put("wait", WaitCommand.class);
    commands.put("limit", LimitCommand.class);
    commands.put("resume", ResumeCommand.class);
    commands.put("cancel", CancelCommand.class);
    commands.put("logs", LogsCommand.class);
    commands.put("ls", ListCommand.class);
    commands.put("get", GetCommand.class);
    commands.put("prune", PruneCommand.class);
    commands.put("rm", RemoveCommand.class);
    commands.put("doctor", DoctorCommand.class);
    commands.put("web", WebCommand.class);
    commands.put("user", UserCommand.class);
    commands.put("spending", SpendingCommand.class);
    commands.put("member", MemberCommand.class);
    commands.put("upgrade", UpgradeCommand.class);
    commands.put("drain", DrainCommand.class);
    commands.put("level", LevelCommand.class);
    commands.put("accept-loss", AcceptLossCommand.class);
    commands.put("settle", SettleCommand.class);
    commands.put("init", InitCommand.class);
    commands.put("create-bucket", CreateBucketCommand.class);
    commands.put("prepare", PrepareCommand.class);
    commands.put("role-command", RoleCommand.class);
    return commands;
  }

  private static int badUsage(Terminal terminal, ParameterException failure) {
    String command = failure.getCommandLine().getCommandSpec().qualifiedName();
    terminal.note(command + ": " + describe(failure) + "; see '" + command + " --help'");
    return BAD_USAGE;
  }

  private static String describe(ParameterException failure) {
    if (!(failure instanceof UnmatchedArgumentException unmatched)) {
      return String.valueOf(failure.getMessage());
    }
    String word = unmatched.getUnmatched().getFirst();
    if (unmatched.isUnknownOption()) {
      return "there is no option '" + word + "'";
    }
    return failure.getCommandLine().getSubcommands().isEmpty()
        ? "'" + word + "' is one argument too many"
        : "there is no command '" + word + "'";
  }

  private static int failed(Terminal terminal, Throwable failure) {
    terminal.note("mayfly: " + Errors.describe(failure));
    if (System.getenv("MAYFLY_DEBUG") != null) {
      terminal.noteLines(Errors.trace(failure));
    }
    return FAILED;
  }
}
