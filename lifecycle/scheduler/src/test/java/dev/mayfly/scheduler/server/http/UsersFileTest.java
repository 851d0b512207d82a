package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.proto.UserRecord;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The users file, while it counts and as it is imported. */
class UsersFileTest {
  private static final long SECOND = 1_000_000_000;
  private static final String ROOT = line("root", "r") + " admin\n";

  @TempDir private Path folder;
  private final AtomicLong time = new AtomicLong();

  private static String line(String name, String token) {
    return name + " " + HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
  }

  private Path file() {
    return folder.resolve("users");
  }

  private Users started(String... lines) throws IOException {
    Files.writeString(file(), ROOT + String.join("\n", lines));
    return restarted();
  }

  private Users restarted() throws IOException {
    return new Users(file(), new Tickets("secret"), time::get);
  }

  private void assertRefusedOnceSettled(Users users, String token) {
    assertThatThrownBy(() -> users.find(token, null)).hasMessageContaining("being changed");
    time.addAndGet(SECOND);
    assertThat(users.find(token, null)).isEmpty();
    assertThat(users.find("r", null)).isPresent();
  }

  @Test
  void aLineCountsAtOnceAndItsTokenStopsBesideATypoOrAnotherEncoding() throws IOException {
    Users users = started();
    for (String rest : List.of("a typo\n", "# Zoë left\n")) {
      Files.writeString(file(), ROOT + line("sam", "s") + "\r\n");
      assertThat(users.find("s", null)).isPresent();

      Files.writeString(file(), ROOT + rest, ISO_8859_1);
      assertRefusedOnceSettled(users, "s");
    }
  }

  @Test
  void soItDoesAfterAnEditThatKeepsTheSizeAndTheTime() throws IOException {
    Users users = started(line("sam", "s"), "");
    FileTime modified = Files.getLastModifiedTime(file());
    Files.writeString(file(), Files.readString(file()).replace("sam ", "#am "));
    Files.setLastModifiedTime(file(), modified);

    assertRefusedOnceSettled(users, "s");
  }

  @Test
  void aFileThatIsCutAnywhereWhileItIsCopiedRefusesAndPromotesNobody() throws IOException {
    Users users = started(line("ana", "a") + " untrusted", line("sam", "s") + " untrusted", "");
    String whole = Files.readString(file());
    Optional<Access> sam = users.find("s", null);

    for (int cut = 0; cut < whole.length(); cut++) {
      Files.writeString(file(), whole.substring(0, cut));
      try {
        assertThat(users.find("s", null)).as("cut at %s", cut).isEqualTo(sam);
      } catch (RefusedException e) {
        assertThat(e.refusal().reason()).isEqualTo(Reason.UNAVAILABLE);
      }
      assertThatThrownBy(() -> users.importFile(Set.of())).hasMessageContaining("being changed");
      time.addAndGet(SECOND / 2);
    }
  }

  @Test
  void aFileThatIsEmptyOrGoneRefusesNoTokenForGood() throws IOException {
    Users users = started();
    Files.writeString(file(), "");
    for (int look = 0; look < 3; look++) {
      assertThatThrownBy(() -> users.find("r", null)).hasMessageContaining("is empty");
      time.addAndGet(SECOND);
    }

    Files.delete(file());
    assertThatThrownBy(() -> users.find("r", null)).hasMessageContaining("cannot read");
    Files.writeString(file(), ROOT);
    assertThat(users.find("r", null)).isPresent();
  }

  @Test
  void aNameThatTheLastReleaseSawLeaveIsRefusedUnlessItsLineInherits() throws IOException {
    Files.write(folder.resolve("users-seen"), List.of("sam left", line("sam", "old")));

    assertThatThrownBy(() -> started(line("Sam", "new")).find("new", null))
        .hasMessageContaining("an earlier user's");
    assertThat(started(line("sam", "old")).find("old", null)).isPresent();
    assertThat(started(line("sam", "new") + " # inherits").find("new", null)).isPresent();
  }

  @Test
  void anImportKeepsEveryTokenAndTakesEachOtherNameThatWasInUseForRemoved() throws IOException {
    Files.write(folder.resolve("users-seen"), List.of("sam left", line("sam", "old")));
    Files.write(folder.resolve("user-names"), List.of("ana", "kim"));
    Users users = started(line("ana", "a"), line("ana", "b"), line("sam", "new"));

    users.importFile(Set.of("Ana", "tom"));

    assertThat(users.known().all().stream().filter(UserRecord::getRemoved))
        .extracting(UserRecord::getName)
        .containsExactlyInAnyOrder("sam", "kim", "tom");
    assertThat(users.find("a", null)).isPresent().isEqualTo(users.find("b", null));
    assertThat(users.find("new", null)).isEmpty();
  }

  @Test
  void aFileWithATypoIsNotImported() throws IOException {
    Users users = started();
    Files.writeString(file(), ROOT + "sam 12ab\n");
    assertThat(users.find("r", null)).isPresent();
    time.addAndGet(SECOND);

    assertThatThrownBy(() -> users.importFile(Set.of())).hasMessageContaining("line 2");
  }

  @Test
  void afterwardsTheFileIsPutAwayAndANewOneCountsForNothing() throws IOException {
    Users users = started();
    users.importFile(Set.of());
    users.keepLocally();
    assertThat(file()).doesNotExist();

    assertThat(restarted().find("r", null)).isPresent();
    assertThat(started(line("sam", "s")).find("s", null)).isEmpty();
  }
}
