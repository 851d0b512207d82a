package dev.mayfly.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Installation;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
  @Test
  void itRunsTheMainJobAndThenAFirstNightAndANextOne(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    ProcessBuilder command =
        new ProcessBuilder(Installation.find().home().resolve("mayfly") + "", "demo", "--seed=1")
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    command.environment().put("MAYFLY_SKIP_BUILD", "1");
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process demo = command.start();
    try {
      assertThat(demo.waitFor()).as(Files.readString(output)).isZero();
    } finally {
      demo.destroy();
    }

    assertThat(output)
        .content()
        .contains("\noutput: exact", "first night: output: exact", "next night: output: exact")
        .contains("6 of 7 parts reused (1 new");
  }
}
