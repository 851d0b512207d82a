package dev.mayfly.worker.lambda;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchTest {
  static final class Clear {
    private Clear() {}

    public static void main(String[] args) throws IOException {
      Scratch.clear();
    }
  }

  @Test
  void foldersThatAJobMadeReadOnlyAreClearedToo(@TempDir Path root) throws IOException {
    Path scratch = root.resolve("mayfly-scratch");
    for (String mode : List.of("r-x------", "---------")) {
      Path folder = Files.createDirectories(scratch.resolve(mode));
      Files.createFile(folder.resolve("file"));
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString(mode));
    }
    List<String> command = new ArrayList<>();
    if (Files.getAttribute(root, "unix:uid").equals(0)) {
      // Root would ignore the modes.
      command.addAll(List.of("setpriv", "--inh-caps=-all", "--bounding-set=-all"));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of("-Djava.io.tmpdir=" + scratch, Clear.class.getName()));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(scratch).as(printed).isEmptyDirectory();
  }
}
