package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SubmitRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest {
  private static final String HASH = "ab".repeat(32);
  private static Rig rig;
  private static ApiClient api;
  private static String planPath;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    rig = Rig.started(dir, 1);
    api = rig.api(0);
    planPath = "/v1/jobs/" + api.reserve(ApiClient.reservation("plans", false)) + "/plan";
  }

  @AfterAll
  static void stop() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/jobs", "/v1/jobs/x", "/v1/workers", "/v1/cluster", "/metrics"})
  void dataNeedsAKnownToken(String path) {
    assertThat(api.as(null).refused("GET", path, "").reason()).isEqualTo(Reason.UNAUTHENTICATED);
    assertThat(api.as("old").refused("GET", path, "").reason()).isEqualTo(Reason.UNAUTHENTICATED);
  }

  @ParameterizedTest
  @CsvSource({"1000000, 1000, --max-cost", "1, 1000000000, --deadline"})
  void onlyAnAdministratorPassesACeiling(double dollars, long deadlineMs, String option) {
    var limits = new JobLimits(deadlineMs, dollars, null);
    var plan =
        new SubmitRequest("", null, ApiClient.plan("", 1).stages(), "", List.of(), null, limits);
    assertThat(api.refused("PUT", planPath, plan).message()).contains(option, "ceiling");

    ApiClient admin = api.as(Rig.ADMIN);
    String job = admin.submit(ApiClient.reservation("dear" + option, false), plan);
    assertThat(admin.send("POST", "/v1/jobs/" + job + "/cancel", "").statusCode()).isEqualTo(200);
  }

  @Test
  void oneKeySentTwentyTimesAtOnceIsOneJob() {
    ReserveRequest request = ApiClient.reservation("repeated", false);
    var replies = Stream.generate(() -> api.start("POST", "/v1/jobs", request)).limit(20).toList();

    assertThat(
            replies.stream().map(r -> ApiClient.parse(r.join(), JobStatus.class).id()).distinct())
        .hasSize(1);
  }

  @Test
  void aPollReturnsAtItsLimitOrWhenTheOwnerCancels() {
    String path = "/v1/jobs/" + api.submit("cancelled", 1);
    var poll = api.start("GET", path + "?wait=60000", "");
    assertThat(api.get(path + "?wait=50", JobStatus.class).state()).isEqualTo(JobState.RUNNING);
    assertThat(api.as(Rig.BEN).refused("POST", path + "/cancel", "").reason())
        .isEqualTo(Reason.FORBIDDEN);

    api.send("POST", path + "/cancel", "");
    assertThat(ApiClient.parse(poll.join(), JobStatus.class).state()).isEqualTo(JobState.CANCELLED);
    assertThat(api.get("/v1/jobs?limit=1", JobStatus[].class))
        .singleElement()
        .matches(job -> !job.state().ended(), "a job that has not ended comes first");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET  | /v1/jobs/nope          | ''                  | NOT_FOUND | no job nope
          GET  | /v1/jobs/nope/attempts | ''                  | NOT_FOUND | no job nope
          GET  | /v1/nothing            | ''                  | NOT_FOUND | no route GET /v1/nothing
          GET  | /v1/jobs/x?wait=soon   | ''                  | INVALID   | wait must be a whole number
          POST | /v1/jobs               | ''                  | INVALID   | needs a JSON body
          POST | /v1/jobs               | null                | INVALID   | the body is missing
          POST | /v1/jobs               | {"key":             | INVALID   | not valid JSON
          POST | /v1/jobs               | {}                  | INVALID   | key is missing
          POST | /v1/jobs               | {"key":[]}          | INVALID   | key has the wrong type
          POST | /v1/jobs               | {"replce":true}     | INVALID   | replce is not a known field
          POST | /v1/jobs               | {"key":"k"}         | INVALID   | firstTriedAt
          POST | /v1/jobs | {"key":"k","requestHash":"h","firstTriedAt":1,"output":"a/../b"} | INVALID | a/../b
          """)
  void badRequestsNameTheirFault(
      String method, String path, String body, Reason reason, String message) {
    Refusal refusal = api.refused(method, path, body);
    assertThat(refusal.reason()).isEqualTo(reason);
    assertThat(refusal.message()).contains(message);
  }

  private static Refusal refusedPlan(String inputs, String tasks) {
    String plan =
        """
        {"name":"n","format":"csv","columns":[],
         "stages":[{"name":"s","code":{"inline":""},"inputs":[%s],"tasks":[%s]}]}
        """
            .formatted(inputs, tasks)
            .replace("RANGE", "\"start\":0,\"end\":0")
            .replace("SLICE", "\"offset\":0,\"length\":0");
    return api.refused("PUT", planPath, plan);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0    | {RANGE}                   | stages[0].inputs names stage 0
          null | {RANGE}                   | stages[0].inputs names stage null
          ''   | {RANGE},null              | stages[0].tasks[1] is missing
          ''   | {"start":5,"end":4}       | has start 5, end 4
          ''   | {"start":-1,"end":0}      | has start -1
          ''   | {"end":1.5}               | stages[0].tasks[0].end has the wrong type
          ''   | {RANGE,"payload":{}}      | stages[0].tasks[0].payload.inline is missing
          ''   | {RANGE,"payload":{"inline":"","stored":{SLICE}}}                   | both inline and stored
          ''   | {RANGE,"payload":{"stored":{SLICE,"name":"../other/upload/HASH"}}} | name must be upload/
          ''   | {RANGE,"payload":{"stored":{SLICE,"name":"upload/HASH","sha256":"ab"}}} | sha256 must be
          ''   | {RANGE,"payload":{"stored":{"name":"upload/HASH","sha256":"HASH","offset":-1,"length":0}}} | range
          """)
  void badPlansNameThePlace(String inputs, String tasks, String message) {
    Refusal refusal = refusedPlan(inputs, tasks.replace("HASH", HASH));
    assertThat(refusal.reason()).isEqualTo(Reason.INVALID);
    assertThat(refusal.message()).contains(message);
  }

  @Test
  void aPlanOfCountlessValuesIsRefusedWhileItIsRead() {
    Refusal refusal = refusedPlan("0,".repeat(12_000_000) + "0", "");
    assertThat(refusal.reason()).isEqualTo(Reason.TOO_LARGE);
    assertThat(refusal.message()).contains("Token count");
  }

  @Test
  void limitsAreStatedInTheRefusal() {
    String payload = Base64.getEncoder().encodeToString(new byte[Limits.INLINE_BLOB + 1]);
    assertThat(
            List.of(
                refusedPlan("", "{RANGE,\"payload\":{\"inline\":\"" + payload + "\"}}"),
                refusedPlan("", "{RANGE},".repeat(Limits.JOB_TASKS) + "{RANGE}"),
                api.refused("POST", "/v1/outputs/prune", " ".repeat(20_000)),
                api.refused("POST", "/v1/jobs", " ".repeat(1_100_000))))
        .allMatch(refusal -> refusal.reason() == Reason.TOO_LARGE)
        .extracting(Refusal::message)
        .containsExactly(
            "stages[0].tasks[0].payload may have at most 32768 inline bytes, not 32769",
            "a job may have at most 250000 tasks, not 250001",
            "this route takes at most 16384 bytes, not 20000",
            "this route takes at most 1048576 bytes, not 1100000");
  }

  @Test
  void aManifestThatCannotBeReadTakesAnAdministratorToReplace() throws IOException {
    rig.store.put("odd/manifest-0000000003-abc.json", new byte[] {'?'});
    ReserveRequest request = ApiClient.reservation("odd", true);

    assertThat(api.refused("POST", "/v1/jobs", request).reason()).isEqualTo(Reason.FORBIDDEN);
    assertThat(api.as(Rig.ADMIN).reserve(request)).isNotEmpty();
  }
}
