package dev.mayfly.tables.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineBuildTest {
  @TempDir Path folder;

  @Test
  void buildsDifferByTheirClassesAndNotByHowTheyArePacked() throws IOException {
    Path jar = folder.resolve("engine.jar");
    try (FileSystem packed = FileSystems.newFileSystem(jar, Map.of("create", "true"))) {
      compile(packed.getPath("/"), "sums");
      Files.writeString(packed.getPath("/built-at"), "noon");
    }

    assertThat(EngineBuild.digestOf(List.of(jar)))
        .isEqualTo(EngineBuild.digestOf(List.of(compile(folder.resolve("same"), "sums"))))
        .isNotEqualTo(EngineBuild.digestOf(List.of(compile(folder.resolve("fixed"), "sumz"))));
    assertThat(EngineBuild.name()).matches("\\p{XDigit}{16}");
  }

  private static Path compile(Path root, String code) throws IOException {
    Files.writeString(Files.createDirectories(root.resolve("dev/mayfly")).resolve("A.class"), code);
    return root;
  }
}
