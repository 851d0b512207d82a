package dev.mayfly.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateTmpTest {
  @Test
  void aVolumeUnderTmpStaysInSight(@TempDir Path host) throws IOException {
    assumeTrue(printed(new ProcessBuilder("unshare", "--mount", "echo", "may")).equals("may"));
    Path volume = Files.createTempDirectory(Path.of("/tmp"), "mayfly 1 volume");
    try {
      String line = "none %s tmpfs rw 0 0\n".formatted(volume.toString().replace(" ", "\\040"));
      Path mounts = Files.writeString(host.resolve("mounts"), line + "none /tmp/gone x rw 0 0\n");
      var sandbox = new ProcessBuilder("cat", volume + "/file").directory(host.toFile());
      PrivateTmp.ways(host, mounts).getFirst().cover(sandbox, host.resolve("layers"));

      // The volume is mounted in a namespace of the test's own.
      String mount = "mount -t tmpfs none \"$0\" && echo there >\"$0/file\" && exec \"$@\"";
      List<String> command =
          new ArrayList<>(List.of("unshare", "--mount", "sh", "-c", mount, volume.toString()));
      command.addAll(sandbox.command());
      assertThat(printed(sandbox.command(command))).isEqualTo("there");
    } finally {
      Files.delete(volume);
    }
  }

  private static String printed(ProcessBuilder command) throws IOException {
    Process process = command.redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
  }
}
