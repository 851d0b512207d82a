package dev.mayfly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Installation;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseIT {
  @Test
  void theArchiveRunsTheMainJobAndAUsersOwnOutsideTheCheckoutOverTls(@TempDir Path scratch)
      throws Exception {
    Path folder = Files.createDirectory(scratch.resolve("with space"));
    String archive =
        new Shell(Installation.find().home().resolve("scripts/release"), folder).ok(folder + "");
    new Shell(Path.of("tar"), folder).ok("xzf", archive);
    var release = new Installation(folder.resolve("mayfly-" + Installation.VERSION));
    assertThat(release.home().resolve("maven/dev/mayfly/mayfly-testkit")).isNotEmptyDirectory();
    assertThat(release.home().resolve("maven/dev/mayfly/mayfly-cluster")).isNotEmptyDirectory();
    assertThat(release.home().resolve("examples/dbt/macros/mayfly.sql")).exists();
    assertThat(release.home().resolve("LICENSE")).content().contains("Apache License");
    assertThat(release.home().resolve("clients/python/pyproject.toml")).exists();
    assertThat(release.home().resolve("clients/python/src/mayfly/_cluster.py")).exists();
    String kit = "mayfly-testkit/%s/mayfly-testkit-%<s.pom".formatted(Installation.VERSION);
    assertThat(release.home().resolve("maven/dev/mayfly/" + kit))
        .content()
        .contains("mayfly-parent")
        .doesNotContain("relativePath");
    assertThat(release.jar("benchmarks")).startsWith(release.home());

    Path link = Files.createSymbolicLink(folder.resolve("link"), release.home().resolve("mayfly"));
    Shell mayfly = new Shell(link, folder);
    assertThat(mayfly.ok("up", "--schedulers", "1", "--workers", "2", "--tls")).contains("https:");
    try {
      mayfly.putInputs();
      String jar = release.jar("examples").toString();
      mayfly.ok("submit", jar, Shell.NIGHTLY, "--output=out", "data/clicks", "data/billing.csv");
      mayfly.expectNightlyResult("out");

      Path built = FirstJavaJob.build(release.home(), folder);
      Files.writeString(folder.resolve("sales.csv"), "city,amount\nOslo,1\nLima,4\n,9\nOslo,2\n");
      mayfly.ok("put", "sales.csv", "sales");
      mayfly.ok("submit", built.toString(), "acme.Totals", "--output", "java", "--", "sales");
      mayfly.ok("get", "java", "got");
      assertThat(folder.resolve("got/part-00000.csv"))
          .hasContent("city,total\nLima,4.00\nOslo,3.00\n");
    } finally {
      mayfly.ok("down");
    }
  }
}
