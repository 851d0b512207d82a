package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A removed token stops working, whatever else happens to the file. */
class UsersFileTest {
  private Rig rig;
  private ApiClient api;
  private String original;
  private String withCleo;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    rig = Rig.started(folder, 1);
    api = rig.api(0);
    original = Files.readString(rig.users);
    withCleo = original + Rig.user("cleo", "token-of-cleo") + "\n";
    Files.writeString(rig.users, withCleo);
    assertThat(cleoGets()).isEqualTo(200);
  }

  @AfterEach
  void stop() throws Exception {
    rig.close();
  }

  private int cleoGets() {
    return api.as("token-of-cleo").send("GET", "/v1/me", "").statusCode();
  }

  @ParameterizedTest
  @CsvSource({"admin, ''", "admin, untrusted", "'', untrusted", "'',"})
  void theJobsOfAUserWhoIsDemotedOrRemovedEnd(String before, String after) throws Exception {
    Files.writeString(rig.users, withCleo.strip() + " " + before);
    String others = api.submit("out/others", 1);
    String cleos = api.as("token-of-cleo").submit("out-of-cleo/a", 1);

    Files.writeString(rig.users, after == null ? original : withCleo.strip() + " " + after);

    assertThat(api.get("/v1/jobs/" + cleos + "?wait=30000", JobStatus.class).cancelledBy())
        .isEqualTo("a change of the users file");
    assertThat(api.get("/v1/jobs/" + others, JobStatus.class).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void anothersTypoKeepsNoRemovedUsersJob() throws Exception {
    String cleos = api.as("token-of-cleo").submit("out-of-cleo/a", 1);

    Files.writeString(rig.users, original + "kim typo\n");

    assertThat(api.get("/v1/jobs/" + cleos + "?wait=30000", JobStatus.class).cancelledBy())
        .isEqualTo("a change of the users file");
  }

  @Test
  void besideACommentInAnotherEncoding() throws Exception {
    Files.writeString(rig.users, original + "# Zoë left\n", ISO_8859_1);
    assertThat(api.as("token-of-cleo").statusOnceAvailable("/v1/me")).isEqualTo(401);
    assertThat(api.send("GET", "/v1/me", "").statusCode()).isEqualTo(200);
  }

  @Test
  void afterAnEditThatKeepsTheSizeAndTheTime() throws Exception {
    FileTime modified = Files.getLastModifiedTime(rig.users);
    Files.writeString(rig.users, withCleo.replace("cleo ", "#leo "));
    Files.setLastModifiedTime(rig.users, modified);
    assertThat(api.as("token-of-cleo").statusOnceAvailable("/v1/me")).isEqualTo(401);
  }

  @Test
  void whileTheFileIsGone() throws IOException {
    Files.delete(rig.users);
    assertThat(cleoGets()).isEqualTo(503);
    Files.writeString(rig.users, withCleo);
    assertThat(cleoGets()).isEqualTo(200);
  }
}
