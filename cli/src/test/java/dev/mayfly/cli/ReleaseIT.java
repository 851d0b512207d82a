package dev.mayfly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Installation;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseIT {
  @Test
  void theArchiveRunsTheMainJobOutsideTheCheckoutOverTls(@TempDir Path scratch) throws Exception {
    Path folder = Files.createDirectory(scratch.resolve("with space"));
    String archive =
        new Shell(Installation.find().home().resolve("scripts/release"), folder).ok(folder + "");
    new Shell(Path.of("tar"), folder).ok("xzf", archive);
    var release = new Installation(folder.resolve("mayfly-" + Installation.VERSION));
    assertThat(release.home().resolve("maven/dev/mayfly/mayfly-testkit")).isNotEmptyDirectory();
    assertThat(release.jar("benchmarks")).startsWith(release.home());

    Path link = Files.createSymbolicLink(folder.resolve("link"), release.home().resolve("mayfly"));
    Shell mayfly = new Shell(link, folder);
    assertThat(mayfly.ok("up", "--schedulers", "1", "--workers", "2", "--tls")).contains("https:");
    try {
      mayfly.putInputs();
      String jar = release.jar("examples").toString();
      mayfly.ok("submit", jar, Shell.NIGHTLY, "--output=out", "data/clicks", "data/billing.csv");
      mayfly.expectNightlyResult("out");
    } finally {
      mayfly.ok("down");
    }
  }
}
