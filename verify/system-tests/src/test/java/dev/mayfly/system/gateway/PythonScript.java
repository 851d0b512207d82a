package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.cluster.Installation;
import dev.mayfly.system.fixture.Eventually;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A script of src/test/python. Its environment has only users' tokens and Mayfly's package. */
record PythonScript(Process process, Path output) implements AutoCloseable {
  /** Starts it with one of the Pythons that scripts/get-checks installs. */
  static PythonScript start(
      String tools, String script, Path dir, List<Analyst> users, Object... arguments)
      throws IOException {
    Path home = Installation.find().home();
    Path python = home.resolve(".tools", tools, "bin/python");
    assumeTrue(Files.exists(python) || Boolean.getBoolean("mayfly.ci"), "run scripts/get-checks");
    var command =
        new ProcessBuilder(
            python.toString(),
            "-B",
            home.resolve("verify/system-tests/src/test/python", script).toString());
    Stream.of(arguments).map(Object::toString).forEach(command.command()::add);
    command.environment().clear();
    command.environment().put("PYTHONPATH", home.resolve("clients/python/src").toString());
    users.forEach(
        user -> command.environment().put(user.name().toUpperCase(Locale.ROOT), user.token()));
    Path output = dir.resolve(script + ".out");
    return new PythonScript(
        command.redirectErrorStream(true).redirectOutput(output.toFile()).start(), output);
  }

  void awaitSuccess() throws Exception {
    assertThat(Eventually.get("Python ends", process.onExit()).exitValue())
        .as("%s", Files.readString(output))
        .isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
