package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.server.loop.RefusedException;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaversTest {
  private static final long SECOND = 1_000_000_000;

  @TempDir private Path folder;
  private final AtomicLong time = new AtomicLong();

  private static String line(String name, String token) {
    return name + " " + HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
  }

  /** A scheduler that starts with an administrator and these lines. */
  private Users started(String... lines) throws IOException {
    String text = line("root", "r") + " admin\n" + String.join("\r\n", lines);
    return new Users(Files.writeString(folder.resolve("users"), text), "secret", time::get);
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
  void aFileThatIsCutAnywhereWhileItIsCopiedRemovesAndPromotesNobody() throws IOException {
    Users users = started(line("ana", "a") + " untrusted", line("sam", "s") + " untrusted", "");
    Path file = folder.resolve("users");
    String whole = Files.readString(file);
    Optional<Access> sam = users.find("s", null);

    for (int cut = 0; cut < whole.length(); cut++) {
      Files.writeString(file, whole.substring(0, cut));
      try {
        assertThat(users.find("s", null)).as("cut at %s", cut).isEqualTo(sam);
      } catch (RefusedException e) {
        assertThat(e.refusal().reason()).isEqualTo(Reason.UNAVAILABLE);
      }
      assertThat(users.demoted()).isEmpty();
      time.addAndGet(SECOND / 2);
    }

    Files.writeString(file, whole);
    assertThat(users.find("s", null)).isEqualTo(sam);
    assertThat(folder.resolve("users-seen")).content().doesNotContain("left");
  }

  @Test
  void anEmptyFileRefusesNoTokenForGood() throws IOException {
    Users users = started();
    Files.writeString(folder.resolve("users"), "");

    for (int look = 0; look < 3; look++) {
      assertThatThrownBy(() -> users.find("r", null)).hasMessageContaining("is empty");
      time.addAndGet(SECOND);
    }
  }

  @Test
  void aUserMayChangeTokensAndSurvivesAnOldCopyOrATypo() throws IOException {
    started(line("sam", "first"));
    started();
    Users users = started(line("sam", "first"), line("sam", "second"));
    Files.writeString(folder.resolve("users"), line("root", "r") + "\nsam typo");
    assertThatThrownBy(() -> users.find("second", null)).hasMessageContaining("being changed");
    time.addAndGet(SECOND);
    assertThat(users.find("second", null)).isEmpty();

    assertThat(started(line("sam", "third")).find("third", null)).isPresent();
  }

  @Test
  void aNameThatHasRightsAndNoLineAtTheRaiseHasLeft() throws IOException {
    started(line("ana", "first")).noteLeaversAmong(Set.of("Sam", "ana"), true);

    Users users = started(line("sam", "new"), line("ana", "second"), line("bo", "b"));

    assertThatThrownBy(() -> users.find("new", null)).hasMessageContaining("an earlier user's");
    assertThat(users.find("second", null)).isPresent();
    assertThat(users.find("b", null)).isPresent();
  }

  @Test
  void aUserWhomTheLastReleaseHasServedSinceIsNoNewcomer() throws IOException {
    started().noteLeaversAmong(Set.of("sam"), false);
    started().noteLeaversAmong(Set.of("sam"), false);

    Users users = started(line("sam", "new"), "");
    users.noteLeaversAmong(Set.of("sam"), true);

    assertThat(users.find("new", null)).isPresent();
    assertThat(started(line("sam", "new")).find("new", null)).isPresent();
  }

  @Test
  void aLineThatWasRefusedBeforeTheRaiseStaysRefused() throws IOException {
    Users users = started();
    users.noteLeaversAmong(Set.of("sam"), false);
    Files.writeString(folder.resolve("users"), line("sam", "new") + "\n", APPEND);

    assertThatThrownBy(() -> users.find("new", null)).hasMessageContaining("an earlier user's");
    assertThatThrownBy(() -> started(line("sam", "new")).find("new", null))
        .hasMessageContaining("an earlier user's");
  }

  @Test
  void anotherMembersOldCopyLocksNobodyOut() throws IOException {
    started(line("sam", "first"));
    Users stale = started();
    stale.noteLeaversAmong(Set.of("bo"), true);
    Files.delete(folder.resolve("users-seen"));
    Users users = started(line("sam", "first"), line("sam", "second"), line("bo", "b"), "");

    users.hear(List.of(Set.copyOf(stale.ofLeavers())));

    assertThat(List.of("first", "second", "b"))
        .allMatch(token -> users.find(token, null).isPresent());
    assertThat(users.demoted()).isEmpty();
  }

  @Test
  void aNameHasLeftOnlyIfMostOtherMembersSaySo() throws IOException {
    started(line("sam", "old"));
    Set<String> left = Set.copyOf(started().ofLeavers());
    Files.delete(folder.resolve("users-seen"));
    Users users = started(line("sam", "new"), "");

    users.hear(List.of(left, Set.of()));
    assertThat(users.find("new", null)).isPresent();
    assertThat(users.demoted()).isEmpty();

    users.hear(List.of(left, left));
    assertThatThrownBy(() -> users.find("new", null)).hasMessageContaining("an earlier user's");
  }

  @Test
  void aMemberThatMissedAReturnAndAChangeOfTokenServesThatUser() throws IOException {
    started(line("sam", "old"));
    started();
    Users users = started(line("sam", "third"), "");

    users.hear(List.of(Set.of(), Set.of()));

    KnownBug.shows(
        "one-followers-copy-locks-a-user-out",
        "was an earlier user's",
        () -> assertThat(users.find("third", null)).isPresent());
  }

  @Test
  void twoMembersThatMissedARemovalLearnOfItFromTheThird() throws IOException {
    started(line("sam", "old"));
    Set<String> left = Set.copyOf(started().ofLeavers());
    Files.delete(folder.resolve("users-seen"));
    started(line("sam", "old"));
    Users users = started(line("sam", "new"), "");

    users.hear(List.of(left, Set.of()));

    KnownBug.shows(
        "one-followers-copy-locks-a-user-out",
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(() -> users.find("new", null))
                .hasMessageContaining("an earlier user's"));
  }

  @ParameterizedTest
  @CsvSource({"a, false", "ana 3f, false", "HASH untru, false", "HASH untrused, true"})
  void aCopyThatStallsInsideALineRemovesNobodyButATypoThereShieldsNobody(
      String last, boolean removes) throws IOException {
    Users users = started(line("ana", "a") + " untrusted", line("sam", "s"), "");
    String text = line("root", "r") + " admin\n" + last.replace("HASH", line("ana", "a"));
    Files.writeString(folder.resolve("users"), text);

    assertThat(users.demoted()).isEmpty();
    time.addAndGet(5 * SECOND);

    assertThat(users.demoted()).isEqualTo(removes ? Set.of("sam") : Set.of());
  }

  @Test
  void aCopyThatStallsInsideACommentRemovesNobody() throws IOException {
    Users users = started("# The finance team", line("sam", "s"), "");
    Files.writeString(folder.resolve("users"), line("root", "r") + " admin\n# The fin");
    assertThat(users.demoted()).isEmpty();
    time.addAndGet(5 * SECOND);

    KnownBug.shows(
        "cut-off-users-copy-cancels-sound-jobs",
        "sam",
        () -> assertThat(users.demoted()).isEmpty());
  }

  @Test
  void aShortHashOnAnUnendedLastLineShieldsNobodyForLong() throws IOException {
    Users users = started(line("ana", "a"), line("sam", "s"), "");
    String mistyped = line("ana", "a").substring(0, "ana ".length() + 63);
    Files.writeString(folder.resolve("users"), line("root", "r") + " admin\n" + mistyped);
    assertThat(users.demoted()).isEmpty();
    time.addAndGet(3_600 * SECOND);

    KnownBug.shows(
        "cut-off-users-copy-cancels-sound-jobs",
        "Expecting",
        () -> assertThat(users.demoted()).contains("sam"));
  }

  @Test
  void aLossOfTrustIsKeptUntilItIsSettled() throws IOException {
    started(line("Sam", "s"));
    String untrusted = line("Sam", "s") + " untrusted";
    assertThat(started(untrusted).demoted()).containsExactly("sam");

    started(untrusted).settle(Set.of("sam"));

    assertThat(started(untrusted).demoted()).isEmpty();
  }

  @Test
  void anothersTypoDoesNotHideThatAUserHasLeft() throws IOException {
    var nanos = new AtomicLong();
    started(line("sam", "old"));
    Path file = folder.resolve("users");
    var users = new Users(file, "secret", () -> nanos.addAndGet(2_000_000_000L));
    Files.writeString(file, line("root", "r") + " admin\nkim typo\n");
    assertThat(users.find("r", null)).isPresent();
    assertThat(users.find("old", null)).isEmpty();

    assertThatThrownBy(() -> started(line("sam", "new")).find("new", null))
        .hasMessageContaining("was an earlier user's");
  }
}
