package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.Profile;
import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.MinioNode;
import dev.mayfly.cluster.Role;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.cluster.Users;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * Tells the script how to run a role, so that the role replaces the script and has no parent JVM.
 * It prints variables, an empty word and the command, each ended by a NUL.
 */
@Command(hidden = true)
public final class RoleCommand extends Subcommand {
  @Parameters(index = "0")
  private String name;

  @Parameters(index = "1..*")
  private List<String> options = new ArrayList<>();

  @Override
  protected boolean run() throws IOException {
    if (name.equals("minio")) {
      MinioNode node = MinioNode.prepare(folder(), options);
      return print(node.environment(), node.command());
    }
    Role role = Role.named(name);
    Installation installation = Installation.find();
    String javaOptions = System.getenv().getOrDefault("MAYFLY_JAVA_OPTS", "").strip();
    List<String> command =
        installation.command(
            role, javaOptions.isEmpty() ? List.of() : List.of(javaOptions.split("\\s+")));
    Path users = folder().resolve(Users.FILE);
    if (role == Role.SCHEDULER
        && !given("--users")
        && (Files.exists(users) || Files.exists(folder().resolve(Users.KNOWN_FILE)))) {
      command.add("--users=" + users);
    }
    if (role == Role.GATEWAY
        && !given("--schedulers")
        && Files.exists(folder().resolve(Profile.FILE))) {
      Profile.read(folder()).schedulers().forEach(url -> command.add("--schedulers=" + url));
    }
    command.addAll(options);
    if (role == Role.HOST && !given("--") && !given("--help")) {
      command.addAll(installation.workerArguments());
    }
    Map<String, String> secrets =
        new HashMap<>(Secrets.existIn(folder()) ? Secrets.read(folder()) : Map.of());
    secrets.keySet().removeIf(variable -> !role.needs(variable));
    return print(secrets, command);
  }

  private boolean print(Map<String, String> variables, List<String> command) {
    PrintWriter out = terminal().rawOutput();
    variables.forEach(
        (variable, value) -> {
          if (System.getenv(variable) == null) {
            out.print(variable + "=" + value + '\0');
          }
        });
    out.print('\0');
    command.forEach(word -> out.print(word + '\0'));
    out.flush();
    return true;
  }

  private boolean given(String option) {
    return options.stream().anyMatch(word -> word.equals(option) || word.startsWith(option + "="));
  }
}
