package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.Totals;
import dev.mayfly.scheduler.api.UserList.Trust;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the scheduler's API gives to the token of a user who is not trusted. */
class UntrustedUsersTest {
  private static final String[] GATEWAY = {
    SignedIn.GATEWAY_HEADER, new Tickets(Rig.SECRET).gatewaySecret()
  };

  private static Rig rig;
  private static ApiClient ana;
  private static ApiClient uma;
  private static String anasJob;
  private static String umasJob;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    rig = Rig.started(dir, 1);
    rig.addUser("uma", "token-of-uma", Trust.UNTRUSTED);
    ana = rig.api(0);
    uma = ana.as("token-of-uma");
    anasJob = ana.submit("out/salaries", 1);
    umasJob = reserveThroughGateway("out-of-uma/a");
  }

  @AfterAll
  static void stop() throws Exception {
    rig.close();
  }

  private static String reserveThroughGateway(String path) {
    return ApiClient.parse(
            uma.send("POST", "/v1/jobs", ApiClient.reservation(path, false), GATEWAY),
            JobStatus.class)
        .id();
  }

  @Test
  void aDenialIsRecordedWithItsUser() {
    Refusal refusal = ana.refused("POST", "/v1/jobs/" + umasJob + "/cancel", "");

    assertThat(rig.users.resolveSibling("s0/denied.jsonl"))
        .content()
        .contains("\"user\":\"ana\"", umasJob + "/cancel", refusal.message());
  }

  @Test
  void soIsAQuestionAboutTheCatalog() {
    var _ = uma.send("POST", "/v1/catalog/read", CatalogRequest.inSchema("sales"), GATEWAY);

    assertThat(rig.users.resolveSibling("s0/asked.jsonl"))
        .content()
        .contains("\"user\":\"uma\"", "\"about\":\"sales.*\"");
  }

  @Test
  void aLineWithNoWordAfterItsHashIsTrusted() {
    assertThat(ana.get("/v1/me", SignedIn.class).trusted()).isTrue();
    assertThat(uma.get("/v1/me", SignedIn.class).trusted()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "POST, /v1/jobs",
    "PUT, /v1/jobs/OWN/plan",
    "POST, /v1/jobs/OWN/release",
    "GET, /v1/key?key=a",
    "POST, /v1/key/release",
    "POST, /v1/outputs/prune",
    "POST, /v1/puts",
    "POST, /v1/puts/a/finish",
    "GET, /v1/workers",
    "GET, /v1/vouch",
    "POST, /v1/vouch",
    "POST, /v1/accept-loss",
    "POST, /v1/members/replace",
    "GET, /metrics"
  })
  void aTokenAloneStartsNothingAndReadsNothingOfOthers(String method, String path) {
    Refusal refusal = uma.refused(method, path.replace("OWN", umasJob), "");

    assertThat(refusal.reason()).isEqualTo(Reason.FORBIDDEN);
    assertThat(refusal.message()).contains("not a trusted user");
  }

  @ParameterizedTest
  @CsvSource({
    "GET, ''",
    "GET, /source",
    "GET, /attempts",
    "GET, /times",
    "GET, /decisions",
    "POST, /cancel"
  })
  void anothersJobIsLikeNone(String method, String part) {
    String path = "/v1/jobs/" + anasJob + part;

    assertThat(uma.refused(method, path, ""))
        .isEqualTo(new Refusal(Reason.NOT_FOUND, "there is no job " + anasJob));
    assertThat(uma.send(method, path, "", GATEWAY).statusCode()).isEqualTo(404);
  }

  @Test
  void listsAndTotalsHoldOnlyTheirOwnJobs() {
    assertThat(uma.get("/v1/jobs", JobStatus[].class))
        .extracting(JobStatus::analyst)
        .containsOnly("uma");
    assertThat(uma.get("/v1/jobs?search=salaries", JobStatus[].class)).isEmpty();
    assertThat(uma.get("/v1/totals", Totals.class).analysts())
        .extracting(Totals.Analyst::name)
        .containsExactly("uma");
    assertThat(ana.get("/v1/jobs", JobStatus[].class))
        .extracting(JobStatus::id)
        .contains(anasJob, umasJob);
  }

  @Test
  void aJobThatDoesNotSayWhatItReadsIsConcealed() {
    String job = reserveThroughGateway("out-of-uma/listing");

    var answer =
        uma.send("PUT", "/v1/jobs/" + job + "/plan", ApiClient.plan("list files", 7), GATEWAY);

    assertThat(ApiClient.parse(answer, JobStatus.class).stages()).isEmpty();
    assertThat(ana.get("/v1/jobs/" + job, JobStatus.class).stages()).hasSize(1);
  }

  @Test
  void theyCanCancelTheirOwnJob() {
    String job = reserveThroughGateway("out-of-uma/b");

    assertThat(uma.send("POST", "/v1/jobs/" + job + "/cancel", "").statusCode()).isEqualTo(200);
    assertThat(uma.awaitEnd(job).state()).isNotEqualTo(JobState.RESERVED);
  }

  @Test
  void theirOpenRequestsShutNobodyElseOut() throws Exception {
    String job = reserveThroughGateway("out-of-uma/polled");
    var polls =
        Stream.generate(() -> uma.start("GET", "/v1/jobs/" + job + "?wait=50000", ""))
            .limit(80)
            .toList();

    Rig.eventually(
        "a refusal",
        () -> polls.stream().anyMatch(poll -> poll.isDone() && poll.join().statusCode() == 429));

    assertThat(ana.as(Rig.ADMIN).send("POST", "/v1/jobs/" + job + "/cancel", "").statusCode())
        .isEqualTo(200);
    assertThat(polls).extracting(poll -> poll.join().statusCode()).containsOnly(200, 429);
  }

  @Test
  void aGatewayNeedsBothItsSecretAndAUsersToken() {
    Object request = ApiClient.reservation("out-of-uma/c", false);

    assertThat(uma.send("POST", "/v1/jobs", request, SignedIn.GATEWAY_HEADER, "wrong").statusCode())
        .isEqualTo(403);
    assertThat(uma.as(GATEWAY[1]).send("POST", "/v1/jobs", request, GATEWAY).statusCode())
        .isEqualTo(403);
    assertThat(uma.as("nobody").send("POST", "/v1/jobs", request, GATEWAY).statusCode())
        .isEqualTo(401);
  }
}
