package dev.mayfly.platform.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreparationTest {
  @Test
  void itIsRepeatedUntilItSucceeds(@TempDir Path folder) throws InterruptedException {
    Path tries = folder.resolve("tries");
    String failsTwice = "printf x >> \"$0\"; grep -q xxx \"$0\"";

    Preparation.start(List.of("sh", "-c", failsTwice, tries.toString()), Duration.ZERO).join();

    assertThat(tries).hasContent("xxx");
  }
}
