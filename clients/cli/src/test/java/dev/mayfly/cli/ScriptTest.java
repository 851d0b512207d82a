package dev.mayfly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When the script builds, in a checkout of empty files whose Maven and JDK only say they ran. */
class ScriptTest {
  private static final String BUILDS = "mayfly: building";

  @TempDir Path home;

  @Test
  void aChangeIsBuiltUnlessThatWouldReplaceARunningNodesJars() throws Exception {
    layOut();
    edit("a-users-project", Instant.now().plusSeconds(60));
    assertThat(run()).doesNotContain(BUILDS);
    Process node =
        new ProcessBuilder("bash", "-c", "read -r", "-jar", jar("scheduler") + "").start();
    try {
      edit("examples", Instant.now());
      assertThat(run()).contains(BUILDS);
      edit("scheduler", Instant.now().plusSeconds(60));
      assertThat(run()).contains("not rebuilding").doesNotContain(BUILDS);
    } finally {
      node.destroyForcibly().waitFor();
    }
    assertThat(run()).contains(BUILDS);
  }

  /** The JVM would run the cache's classes in place of the JARs'. */
  @Test
  void aStartUpCacheIsUsedOnlyWithTheJarsThatItWasTrainedOn() throws Exception {
    layOut();
    program("bin/java", "echo \"$@\" >&2");
    Path library = write(jar("cli").resolveSibling("lib/library.jar"), "");
    write(jar("cli").resolveSibling("cache-0123456789abcdef.aot"), "");
    assertThat(run()).as("with the cache of 0.4.0").doesNotContain("AOTCache");

    Path cache = write(jar("cli").resolveSibling("cache-" + Installation.VERSION + "-f.aot"), "");
    List<String> trainedOn = new ArrayList<>();
    for (Path file : List.of(library, jar("cli"))) {
      Files.setLastModifiedTime(file, FileTime.from(Instant.ofEpochSecond(100)));
      trainedOn.add(cache.resolveSibling("").relativize(file) + " 0 100");
    }
    Files.write(Path.of(cache + ".jars"), trainedOn);
    for (Path rebuilt : List.of(library, jar("cli"))) {
      assertThat(run()).contains("-XX:AOTCache=" + cache);
      FileTime before = Files.getLastModifiedTime(rebuilt);
      Files.setLastModifiedTime(rebuilt, FileTime.from(Instant.now().plusSeconds(60)));
      assertThat(run()).as("after a build of %s", rebuilt).doesNotContain("AOTCache");
      Files.setLastModifiedTime(rebuilt, FileTime.from(Instant.ofEpochSecond(10)));
      assertThat(run()).as("with an older build of %s", rebuilt).doesNotContain("AOTCache");
      Files.setLastModifiedTime(Files.writeString(rebuilt, "other"), before);
      assertThat(run()).as("with another %s of one time", rebuilt).doesNotContain("AOTCache");
      Files.setLastModifiedTime(Files.writeString(rebuilt, ""), before);
    }
  }

  @Test
  void theCommandNeedsNoHome() throws Exception {
    String script = Installation.find().home().resolve("scripts/java-home").toString();
    String jdk = System.getProperty("java.home");
    Shell.Result result =
        new Shell(Path.of("env"), home).run("-u", "HOME", "JAVA_HOME=" + jdk, script);
    assertThat(result.out().strip()).as(result.err()).isEqualTo(jdk);
  }

  private void layOut() throws IOException {
    home = home.toRealPath();
    Path script = Installation.find().home().resolve("mayfly");
    Files.copy(script, home.resolve("mayfly"), StandardCopyOption.COPY_ATTRIBUTES);
    program("scripts/java-home", "echo '" + home + "'");
    program("scripts/maven", "true");
    program("bin/java", "true");
    List<String> modules = List.of("cli", "scheduler", "examples");
    Files.write(
        home.resolve("pom.xml"), modules.stream().map("  <module>%s</module>"::formatted).toList());
    for (String module : modules) {
      write(home.resolve(module).resolve("pom.xml"), "");
      edit(module, Instant.EPOCH);
    }
    for (String module : modules) {
      write(jar(module), "");
    }
  }

  private String run() throws Exception {
    String path = "PATH=" + home.resolve("bin") + ":" + System.getenv("PATH");
    Shell.Result result =
        new Shell(Path.of("env"), home).run("MAYFLY_SKIP_BUILD=", path, "./mayfly", "jobs");
    assertThat(result.status()).as(result.err()).isZero();
    return result.err();
  }

  private Path jar(String module) {
    return home.resolve("%s/target/mayfly-%1$s-%s.jar".formatted(module, Installation.VERSION));
  }

  private void edit(String module, Instant time) throws IOException {
    Path source = write(home.resolve(module).resolve("src/main/A.java"), "");
    Files.setLastModifiedTime(source, FileTime.from(time));
  }

  private void program(String name, String body) throws IOException {
    assertThat(write(home.resolve(name), "#!/bin/sh\n" + body).toFile().setExecutable(true))
        .isTrue();
  }

  private static Path write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }
}
