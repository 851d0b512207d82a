package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three members, each with its own copy of the users file, as on three machines. */
class UsersCopiesTest {
  private static final String TOKEN = "token-of-cleo";
  private static final String CLEO = Rig.user("cleo", TOKEN);

  @TempDir private Path folder;
  private Rig rig;
  private int leader;
  private List<Integer> followers;

  @BeforeEach
  void startAll() throws Exception {
    rig = new Rig(folder, 3);
    for (int member = 0; member < 3; member++) {
      copyTo(member, CLEO);
      start(member);
    }
    leader = rig.leader();
    followers = List.of((leader + 1) % 3, (leader + 2) % 3);
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  private void start(int member) throws IOException {
    rig.users = copyOf(member);
    rig.start(member);
  }

  private Path copyOf(int member) {
    return folder.resolve("users-of-" + member);
  }

  private void copyTo(int member, String line) throws IOException {
    Files.writeString(copyOf(member), Files.readString(folder.resolve("users")) + line + "\n");
  }

  private int statusOf(String token, int member) throws Exception {
    return rig.api(member).as(token).statusOnceAvailable("/v1/me");
  }

  private void assertOnlyTheFirstIsCancelled(String cleos, String others) throws Exception {
    ApiClient api = rig.api(rig.leader());
    api.statusOnceAvailable("/v1/jobs/" + others);
    assertThat(api.get("/v1/jobs/" + cleos + "?wait=30000", JobStatus.class).cancelledBy())
        .isEqualTo("a change of the users file");
    assertThat(api.get("/v1/jobs/" + others, JobStatus.class).state()).isEqualTo(JobState.RUNNING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNextLeaderCancelsIfTheLastNeverGotItsCopy(boolean isRemoved) throws Exception {
    String others = rig.api(leader).submit("out/others", 1);
    for (int follower : followers) {
      copyTo(follower, isRemoved ? "" : CLEO + " untrusted");
      assertThat(statusOf(TOKEN, follower)).isEqualTo(isRemoved ? 401 : 200);
    }
    // Each follower looks at its file, with no job to cancel.
    Thread.sleep(2500);
    String cleos = rig.api(leader).as(TOKEN).submit("out-of-cleo/a", 1);

    rig.stop(leader);

    assertOnlyTheFirstIsCancelled(cleos, others);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChangeCountsThatWasMadeWhileAllWereDown(boolean isRemoved) throws Exception {
    String others = rig.api(leader).submit("out/others", 1);
    String cleos = rig.api(leader).as(TOKEN).submit("out-of-cleo/a", 1);
    for (int member = 0; member < 3; member++) {
      rig.stop(member);
    }

    for (int member = 0; member < 3; member++) {
      copyTo(member, isRemoved ? "" : CLEO + " untrusted");
      start(member);
    }

    assertOnlyTheFirstIsCancelled(cleos, others);
  }

  @Test
  void aMemberThatWasDownLearnsWhoHasLeftAndKeepsThat() throws Exception {
    int late = followers.getFirst();
    rig.stop(late);
    for (int member : List.of(leader, followers.getLast())) {
      copyTo(member, "");
      assertThat(statusOf(TOKEN, member)).isEqualTo(401);
    }
    copyTo(late, Rig.user("cleo", "another"));

    start(late);

    Rig.eventually("the newcomer is refused", () -> statusOf("another", late) == 401);
    for (int member = 0; member < 3; member++) {
      rig.stop(member);
    }
    start(late);
    assertThat(statusOf("another", late)).isEqualTo(401);
    copyTo(late, Rig.user("cleo", "another") + " # inherits");
    assertThat(statusOf("another", late)).isEqualTo(200);
  }

  @Test
  void noUserIsToldOfLeaversTokens() {
    assertThat(rig.api(leader).as(Rig.ADMIN).send("GET", "/v1/member/leavers", "").statusCode())
        .isEqualTo(403);
  }
}
