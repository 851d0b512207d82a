package dev.mayfly.system.manual;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Installation;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows a {@link Page} from top to bottom in an empty folder, as a new user would. */
@Execution(ExecutionMode.CONCURRENT)
class FollowedPagesTest {
  /** The pages show what a screen would, so the file that stands for one must count as one. */
  private static final String COMMAND =
      """
      #!/usr/bin/env bash
      [[ ! /dev/stdout -ef $SCREEN ]] || export MAYFLY_JAVA_OPTS=-Dmayfly.screen=true
      exec "$REAL_MAYFLY" "$@"
      """;

  /** A command's last words. What it says on standard error before them is progress. */
  private static final Pattern ERROR = Pattern.compile("(?ms)^mayfly: .*");

  private final List<String> differences = new ArrayList<>();

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(strings = {"README.md", "docs/guide.md"})
  void everyCommandPrintsWhatThePageShows(String page) throws Exception {
    List<Page.Step> steps = Page.steps(page);
    assertThat(steps).anyMatch(step -> step instanceof Page.Run run && run.shown() != null);
    Path folder = Files.createDirectory(scratch.resolve("reader"));
    Path command = Files.writeString(folder.resolve("mayfly"), COMMAND);
    Files.setPosixFilePermissions(command, PosixFilePermissions.fromString("rwx------"));
    try {
      for (Page.Step step : steps) {
        switch (step) {
          case Page.Save save -> Files.writeString(folder.resolve(save.name()), save.content());
          case Page.Run run -> check(run, execute(run.script(), folder));
        }
      }
    } finally {
      var _ = Command.run(folder.resolve(".mayfly"), "down");
    }
    assertThat(differences).isEmpty();
  }

  private void check(Page.Run run, Command ran) {
    String shown = run.shown();
    if (shown == null) {
      ran.assertSucceeded();
      return;
    }
    String printed = ran.out();
    if (ERROR.matcher(shown).find()) {
      assertThat(ran.status()).as("the status of%n%s", run.script()).isOne();
      printed += ERROR.matcher(ran.err()).results().map(each -> each.group()).collect(joining());
    } else {
      ran.assertSucceeded();
    }
    String pattern =
        Arrays.stream(unaligned(shown).split("…", -1)).map(Pattern::quote).collect(joining(".*"));
    if (!unaligned(printed).matches(pattern)) {
      differences.add(
          "%s%nprinted%n%s%nbut the page shows%n%s".formatted(run.script(), printed, shown));
    }
  }

  /** The width of a column depends on values that a page leaves out. */
  private static String unaligned(String text) {
    return text.lines().map(line -> line.strip().replaceAll(" +", " ")).collect(joining("\n"));
  }

  private Command execute(String script, Path folder) throws IOException, InterruptedException {
    Path out = scratch.resolve("out");
    Path err = scratch.resolve("err");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
            .directory(folder.toFile())
            .redirectOutput(out.toFile())
            .redirectError(err.toFile());
    Map<String, String> environment = builder.environment();
    environment.put("PATH", folder + ":" + System.getenv("PATH"));
    environment.put("REAL_MAYFLY", Installation.find().home().resolve("mayfly").toString());
    environment.put("SCREEN", out.toString());
    environment.put("MAYFLY_SKIP_BUILD", "1");
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    Process shell = builder.start();
    try {
      shell.getOutputStream().close();
      assertThat(shell.waitFor(Eventually.DEADLINE)).as("the end of%n%s", script).isTrue();
    } finally {
      shell.descendants().forEach(ProcessHandle::destroyForcibly);
      shell.destroyForcibly();
    }
    return new Command(shell.exitValue(), Files.readString(out), Files.readString(err));
  }
}
