package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.protocol.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaversTest {
  @TempDir private Path folder;

  private static String line(String name, String token) {
    return name + " " + HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
  }

  /** A scheduler that starts with an administrator and these lines. */
  private Users started(String... lines) throws IOException {
    String text = line("root", "r") + " admin\n" + String.join("\r\n", lines);
    return new Users(Files.writeString(folder.resolve("users"), text), "secret");
  }

  @Test
  void aLeaversNameIsRefusedUntilItsLineSaysThatItInherits() throws IOException {
    started(line("sam", "old"));
    started();

    for (String name : new String[] {"sam", "Sam"}) {
      assertThatThrownBy(() -> started(line(name, "new")).find("new", null))
          .hasMessageContaining("was an earlier user's");
    }
    assertThat(started(line("sam", "new") + " untrusted # inherits", "").find("new", null))
        .isPresent();
    assertThat(started(line("sam", "new")).find("new", null)).isPresent();
  }

  @Test
  void aUserMayChangeTokensAndSurvivesAnOldCopyOrATypo() throws IOException {
    started(line("sam", "first"));
    started();
    Users users = started(line("sam", "first"), line("sam", "second"));
    Files.writeString(folder.resolve("users"), line("root", "r") + "\nsam typo");
    assertThat(users.find("second", null)).isEmpty();

    assertThat(started(line("sam", "third")).find("third", null)).isPresent();
  }
}
