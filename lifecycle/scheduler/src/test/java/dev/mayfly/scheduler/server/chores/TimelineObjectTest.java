package dev.mayfly.scheduler.server.chores;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.Account;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.api.times.Part;
import dev.mayfly.scheduler.core.report.JobRecord;
import dev.mayfly.scheduler.core.report.TimeReport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

class TimelineObjectTest {
  private static final Attempt ATTEMPT =
      new Attempt(
          0,
          0,
          1,
          "w",
          "h",
          0,
          20,
          30,
          "FINISHED",
          null,
          List.of(),
          0,
          0,
          "write",
          new Account(Map.of(Part.COMPUTING, 10_000L), 0, 1, 1, 2, 3, 4));
  private static final Decision DECISION = new Decision(25, 0, 0, "backup", "silent");
  private static final JobStatus JOB =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build()
          .readValue(
              """
              {"state": "SUCCEEDED", "submittedAt": 10, "endedAt": 40, "counts": {"grants": 1},
               "stages": [{"name": "scan", "tasks": 1, "finished": 1}]}\
              """,
              JobStatus.class);
  private static final JobRecord RECORD =
      new JobRecord(
          JOB,
          List.of(ATTEMPT),
          List.of(DECISION),
          JobTimes.Requests.NONE,
          JobTimes.Requests.NONE,
          Map.of(0, Map.of("1 Filter", 3L)),
          4,
          ClusterSpeeds.DEFAULTS);

  @Test
  void eachPartIsReadAsItWasStored() throws IOException {
    byte[] object = TimelineObject.of(RECORD, 7);

    assertThat(TimelineObject.read(object, "times", JobTimes.class))
        .contains(TimeReport.of(RECORD, 40));
    assertThat(TimelineObject.read(object, "decisions", Decision[].class).orElseThrow())
        .containsExactly(DECISION);
    assertThat(TimelineObject.read(object, "attempts", Attempt[].class).orElseThrow())
        .containsExactly(ATTEMPT);
  }

  @Test
  void belowLevelSevenItIsTheLastReleasesArray() throws IOException {
    byte[] object = TimelineObject.of(RECORD, 6);

    assertThat(
            new String(new GZIPInputStream(new ByteArrayInputStream(object)).readAllBytes(), UTF_8))
        .isEqualTo(
            """
            [{"stage":0,"task":0,"token":1,"worker":"w","host":"h","startPosition":0,"startedAt":20,\
            "endedAt":30,"ending":"FINISHED","detail":null,"checkpoints":[],"fencedAt":0}]\
            """);
    assertThat(TimelineObject.read(object, "times", JobTimes.class)).isEmpty();
    assertThat(TimelineObject.read(object, "attempts", Attempt[].class).orElseThrow())
        .containsExactly(
            new Attempt(
                0, 0, 1, "w", "h", 0, 20, 30, "FINISHED", null, List.of(), 0, null, null, null));
  }

  @Test
  void aDamagedObjectIsAnError() throws IOException {
    byte[] half = Arrays.copyOf(TimelineObject.of(RECORD, 7), 100);
    assertThatIOException()
        .isThrownBy(() -> TimelineObject.read(half, "attempts", Attempt[].class));
  }
}
