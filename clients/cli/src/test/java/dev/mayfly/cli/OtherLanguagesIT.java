package dev.mayfly.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.cluster.Installation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the checks of what is not Java. They are skipped without their tools, except in CI. */
class OtherLanguagesIT {
  private static final Path HOME = Installation.find().home();
  private static final Path TOOLS = HOME.resolve(".tools/checks/bin");

  @TempDir Path scratch;

  @BeforeEach
  void requireTools() {
    assumeTrue(Files.exists(TOOLS) || Boolean.getBoolean("mayfly.ci"), "run scripts/get-checks");
  }

  @Test
  void thePythonThePageAndTheScriptsPassTheirLinters() throws Exception {
    new Shell(HOME.resolve("scripts/lint"), scratch).ok();
  }

  @Test
  void thePythonPackagePassesItsTests() throws Exception {
    new Shell(TOOLS.resolve("pytest"), scratch, Duration.ofMinutes(10))
        .ok(
            "-q",
            "--tb=short",
            "--basetemp=" + scratch.resolve("pytest"),
            HOME + "/clients/python");
  }
}
