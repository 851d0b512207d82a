package dev.mayfly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs a program as a user would, in one working folder and with cron's locale. */
record Shell(Path program, Path folder, Duration patience) {
  static final String NIGHTLY = "dev.mayfly.examples.NightlyJob";

  Shell(Path program, Path folder) {
    this(program, folder, Duration.ofMinutes(3));
  }

  record Result(int status, String out, String err) {}

  Result run(String... arguments) throws Exception {
    Path out = Files.createTempFile(folder, "out", "");
    Path err = Files.createTempFile(folder, "err", "");
    Process process =
        builder(arguments).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      assertThat(process.waitFor(patience)).as("ended in time").isTrue();
    } finally {
      process.destroy();
    }
    return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
  }

  ProcessBuilder builder(String... arguments) {
    var builder =
        new ProcessBuilder(Stream.concat(Stream.of(program + ""), Stream.of(arguments)).toList());
    builder.environment().put("MAYFLY_SKIP_BUILD", "1");
    builder.environment().put("LC_ALL", "C");
    return builder.directory(folder.toFile());
  }

  /** Returns the output of a command that must succeed. */
  String ok(String... arguments) throws Exception {
    Result result = run(arguments);
    assertThat(result.status()).as("%s: %s", List.of(arguments), result).isZero();
    return result.out().strip();
  }

  JsonNode json(String... arguments) throws Exception {
    return JsonMapper.shared().readTree(ok(arguments));
  }

  /** Returns the one line of a command that must fail. */
  String refused(String... arguments) throws Exception {
    Result result = run(arguments);
    assertThat(result.status()).as("%s: %s", List.of(arguments), result).isNotZero();
    assertThat(result.out()).isEmpty();
    assertThat(result.err().lines()).hasSize(1);
    return result.err();
  }

  /** Stores the main job's inputs as {@code data/clicks} and {@code data/billing.csv}. */
  void putInputs() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("in/clicks")).resolve("a.csv"),
        IntStream.range(0, 1000)
            .mapToObj(i -> i + "," + i % 3 + ",1,/,10,1\n")
            .collect(Collectors.joining("", "ts,account_id,user_id,url,bytes,duration_ms\n", "")));
    Files.writeString(
        folder.resolve("in/billing.csv"), "account_id,plan,region,rate\n0,p,r,0.5\n1,p,r,2\n");
    ok("put", "in", "data");
  }

  /** Checks an output against what the main job makes of {@link #putInputs}. */
  void expectNightlyResult(String output) throws Exception {
    Path target = Files.createTempDirectory(folder, "got");
    ok("get", output, target.toString());
    assertThat(rows(target))
        .containsExactlyInAnyOrder("0,0,334,3340,1670.0000", "1,0,333,3330,6660.0000");
  }

  private static List<String> rows(Path folder) throws IOException {
    List<String> rows = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        assertThat(file).hasExtension("csv");
        Files.readAllLines(file).stream().skip(1).forEach(rows::add);
      }
    }
    return rows;
  }
}
