package dev.mayfly.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.SdkBytes;

/** A host that is upgraded still runs the program of its previous alias. */
@Timeout(120)
final class AliasesTest {
  @TempDir Path folder;

  @Test
  void eachAliasGetsItsOwnProgramFromAHostThatHasIt() throws Exception {
    try (Rig rig = new Rig(folder).startPlatform()) {
      Process host = start(rig, "a", "old");
      host.destroyForcibly().waitFor();
      start(rig, "fresh", "new");
      host = start(rig, "a", "new");
      Rig.await("the first host to be dropped", () -> rig.admin.hosts().size() == 2);

      for (String alias : List.of("new", "old", "new", "old")) {
        assertThat(variablesOf(rig, alias)).contains("PROGRAM=" + alias);
      }

      host.destroyForcibly().waitFor();
      Files.delete(folder.resolve("old"));
      start(rig, "a", "new");
      Rig.await("the second host to be dropped", () -> rig.admin.hosts().size() == 2);
      assertThatThrownBy(() -> variablesOf(rig, "old"))
          .hasMessageContaining("No host has the alias");
    }
  }

  private Process start(Rig rig, String name, String alias) throws IOException {
    Path program = folder.resolve(alias);
    List<String> options =
        List.of(
            "--name=" + name,
            "--platform=" + rig.uri,
            "--alias=" + alias,
            "--",
            "sh",
            "" + program);
    List<String> function =
        Rig.join(Rig.JAVA, List.of("-cp", Rig.CLASS_PATH, FakeFunction.class.getName()));
    Files.writeString(
        program, "export PROGRAM=" + alias + "; exec '" + String.join("' '", function) + "'");
    Process host = rig.spawn("host", name, options);
    assertThat(host.inputReader().readLine()).as(rig.log(name)).startsWith("ready");
    return host;
  }

  private static String variablesOf(Rig rig, String alias) {
    SdkBytes payload = SdkBytes.fromUtf8String("\"env\"");
    return Rig.answer(
        rig.lambda().invoke(call -> call.functionName("worker:" + alias).payload(payload)));
  }
}
