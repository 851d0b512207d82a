package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final Rig rig = new Rig(4);

  private ReserveRequest request(String key, String hash, boolean replace) {
    return ReserveRequest.of(key, hash, rig.now.toEpochMilli(), "daily").replace(replace).build();
  }

  @Test
  void oneKeyIsOneJobEvenAfterSuccess() {
    ReserveRequest request = request("key", "hash", false);
    String job = idOf(rig.reserve(ANA, request));
    rig.plan(ANA, job, stage(1));
    rig.failOver();
    rig.dial().finish();
    rig.published = PublishedVersion.newBuilder().setVersion(1).setOwner("ana").build();

    assertThat(idOf(rig.reserve(ANA, request))).isEqualTo(job);
    assertThat(idOf(rig.plan(ANA, job, stage(1)))).isEqualTo(job);
    assertThat(rig.manifests).hasSize(1);
    assertThat(refusalOf(rig.reserve(ANA, request("key", "other", false))).reason())
        .isEqualTo(Reason.CONFLICT);
  }

  @Test
  void retryOfAForgottenJobIsRefused() {
    ReserveRequest request = request("key", "hash", false);
    rig.plan(ANA, idOf(rig.reserve(ANA, request)), stage(0));
    for (int i = 0; i < 3; i++) {
      rig.submit(ANA, stage(0));
    }
    rig.now = rig.now.plus(Duration.ofMinutes(12));
    rig.passSeconds(5);
    assertThat(rig.core.jobs()).hasSize(3);
    assertThat(refusalOf(rig.reserve(ANA, request)).reason()).isEqualTo(Reason.EXPIRED);
  }

  @Test
  void smallQueriesPushOnlyEachOtherOutOfTheHistory() {
    String nightly = rig.submit(ANA, stage(0));
    List<String> queries = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      queries.add(idOf(rig.plan(ANA, idOf(rig.reserve(ANA, GatewayKeys.RESULTS + i)), stage(0))));
    }
    rig.now = rig.now.plus(Duration.ofMinutes(12));
    rig.passSeconds(5);

    assertThat(rig.core.jobs())
        .extracting(JobStatus::id)
        .containsExactly(queries.get(4), queries.get(3), queries.get(2), nightly);
  }

  @Test
  void smallWritesPushOnlyEachOtherOutOfTheHistory() {
    TableRig tables = new TableRig();
    tables.define(ANA, TableRig.creation("t"));
    String nightly = tables.rig.submit(ANA, stage(0));
    for (int i = 0; i < 5; i++) {
      tables.insert("t", 1);
    }
    tables.rig.now = tables.rig.now.plus(Duration.ofMinutes(12));
    tables.rig.passSeconds(5);

    assertThat(tables.rig.core.jobs()).hasSize(6).extracting(JobStatus::id).contains(nightly);
  }

  @Test
  void pathIsHeldByOneJobAndMayNotNest() {
    idOf(rig.reserve(ANA, "a/b"));
    for (String path : List.of("a", "a/b", "a/b/c")) {
      assertThat(refusalOf(rig.reserve(BO, path)).message()).contains("taken");
    }
    idOf(rig.reserve(BO, "a/bc"));
  }

  @Test
  void onlyTheOwnerReplacesAndTheVersionRises() {
    rig.published = PublishedVersion.newBuilder().setVersion(7).setOwner("ana").build();
    assertThat(refusalOf(rig.reserve(ANA, request("1", "hash", false))).message())
        .contains("--replace");
    assertThat(refusalOf(rig.reserve(BO, request("2", "hash", true))).reason())
        .isEqualTo(Reason.FORBIDDEN);
    rig.plan(ANA, idOf(rig.reserve(ANA, request("3", "hash", true))), stage(0));
    rig.plan(ANA, idOf(rig.reserve(ANA, request("4", "hash", true))), stage(0));
    assertThat(rig.manifests).extracting(Effect.WriteManifest::version).containsExactly(8L, 9L);
  }

  @Test
  void aResultThatIsPublishedDuringTheLookAtItsPathTakesThePath() {
    rig.published = PublishedVersion.newBuilder().setLookedAtMs(rig.now.toEpochMilli()).build();
    rig.plan(ANA, idOf(rig.reserve(ANA, request("1", "hash", false))), stage(0));
    assertThat(refusalOf(rig.reserve(ANA, request("2", "hash", false))).message())
        .contains("--replace");
    assertThat(refusalOf(rig.reserve(BO, request("3", "hash", true))).reason())
        .isEqualTo(Reason.FORBIDDEN);

    // A later look that finds nothing is right: the manifest was deleted by hand.
    rig.passSeconds(1);
    rig.published = PublishedVersion.newBuilder().setLookedAtMs(rig.now.toEpochMilli()).build();
    idOf(rig.reserve(BO, request("4", "hash", false)));
  }

  @Test
  void overloadRefusesWithATimeToRetry() {
    rig.submit(ANA, stage(9000));
    String second = idOf(rig.reserve(ANA, "second"));
    assertThat(refusalOf(rig.plan(ANA, second, stage(2000))).retryAfterSeconds()).isPositive();
    assertThat(refusalOf(rig.plan(ANA, second, stage(10_001))).reason())
        .isEqualTo(Reason.TOO_LARGE);
    rig.reserve(ANA, "third");
    rig.reserve(ANA, "fourth");
    assertThat(refusalOf(rig.reserve(ANA, "fifth")).reason()).isEqualTo(Reason.OVERLOADED);
    idOf(rig.reserve(BO, "fifth"));
  }

  /** Five of them fit in the room for plans. */
  static StageSpec.Builder largeStage() {
    Blob payload =
        Blob.newBuilder().setInline(ByteString.copyFrom(new byte[Limits.INLINE_BLOB])).build();
    return stage(0)
        .addAllTasks(Collections.nCopies(750, TaskSpec.newBuilder().setPayload(payload).build()));
  }

  @Test
  void largePlansWaitUntilOthersHaveEnded() {
    StageSpec.Builder large = largeStage();
    List<String> running =
        Stream.of(ANA, ANA, ANA, ANA, new Event.Caller("cy", false))
            .map(who -> rig.submit(who, large))
            .toList();
    String sixth = idOf(rig.reserve(BO, "sixth"));
    assertThat(refusalOf(rig.plan(BO, sixth, large)).reason()).isEqualTo(Reason.OVERLOADED);
    rig.request(number -> new Event.Cancel(number, ANA, running.getFirst()));
    idOf(rig.plan(BO, sixth, large));
  }

  @Test
  void unusedReservationExpiresWithItsUploads() {
    String job = idOf(rig.reserve(ANA, "daily"));
    rig.objects.add(Layout.jobFolder(job) + Layout.uploadName("ab"));
    rig.now = rig.now.plus(Duration.ofMinutes(31));
    rig.passSeconds(3);
    assertThat(rig.objects).isEmpty();
    assertThat(refusalOf(rig.plan(ANA, job, stage(1))).reason()).isEqualTo(Reason.EXPIRED);
  }

  @Test
  void cancelStopsWorkersAndIsOnlyForTheOwner() {
    String job = rig.submit(ANA, stage(2));
    ScriptedWorker worker = rig.dial();
    worker.commit(Commit.Kind.PERIODIC, 5);
    assertThat(refusalOf(rig.request(number -> new Event.Cancel(number, BO, job))).reason())
        .isEqualTo(Reason.FORBIDDEN);
    idOf(rig.request(number -> new Event.Cancel(number, ANA, job)));
    rig.passSeconds(3);
    assertThat(worker.got(ToWorker.MessageCase.LEASE_LOST)).isTrue();
    assertThat(worker.got(ToWorker.MessageCase.DISMISS)).isTrue();
    assertThat(rig.objects).isEmpty();
  }

  private ReserveRequest append(String key, long readVersion, String tryId) {
    return ReserveRequest.of(key, "hash", rig.now.toEpochMilli(), "daily")
        .replace(true)
        .readVersion(readVersion)
        .tryId(tryId)
        .build();
  }

  private void pathHolds(long version) {
    rig.published = PublishedVersion.newBuilder().setVersion(version).setOwner("ana").build();
  }

  private JobState release(String job, String tryId) {
    return rig.status(idOf(rig.request(number -> new Event.Release(number, ANA, job, tryId))))
        .state();
  }

  @Test
  void aJobThatReadItsPathIsReservedOnlyOnTopOfThatVersion() {
    pathHolds(2);
    for (long read : List.of(0L, 1L, 3L)) {
      assertThat(refusalOf(rig.reserve(ANA, append("key", read, "a"))).reason())
          .isEqualTo(Reason.OUTDATED);
    }
    String job = idOf(rig.reserve(ANA, append("key", 2, "b")));

    // An older try of the same key must not get to submit its plan under this reservation.
    assertThat(refusalOf(rig.reserve(ANA, append("key", 1, "a"))).reason())
        .isEqualTo(Reason.OUTDATED);
    rig.plan(ANA, job, stage(0));
    pathHolds(3);
    assertThat(rig.reserve(ANA, append("key", 3, "c")))
        .isInstanceOfSatisfying(
            Effect.Answer.class, answer -> assertThat(answer.status().repeat()).isTrue());
    assertThat(rig.manifests).hasSize(1);
  }

  @Test
  void aVersionThatTheReservationMissedStopsTheSeal() {
    pathHolds(1);
    String job = idOf(rig.reserve(ANA, append("key", 1, "a")));
    pathHolds(2);
    rig.plan(ANA, job, stage(0));
    assertThat(rig.status(job).failure().message()).contains("read version 1", "holds version 2");
    assertThat(rig.manifests).isEmpty();
  }

  @Test
  void aLateReleaseEndsNeitherARetryNorAStartedJob() {
    String job = idOf(rig.reserve(ANA, append("key", 0, "terminated")));
    assertThat(idOf(rig.reserve(ANA, append("key", 0, "retry")))).isEqualTo(job);
    rig.failOver();
    assertThat(release(job, "terminated")).isEqualTo(JobState.RESERVED);
    rig.plan(ANA, job, stage(1));
    assertThat(release(job, "terminated")).isEqualTo(JobState.RUNNING);
    assertThat(release(job, "retry")).isEqualTo(JobState.RUNNING);
  }

  @Test
  void aReleasedKeyStartsAfreshButNotForALateCopyOfTheOldTry() {
    String first = idOf(rig.reserve(ANA, append("key", 0, "terminated")));
    assertThat(release(first, "terminated")).isEqualTo(JobState.ABANDONED);
    rig.failOver();
    assertThat(idOf(rig.reserve(ANA, append("key", 0, "terminated")))).isEqualTo(first);

    ReserveRequest retry = append("key", 0, "retry");
    String second = idOf(rig.reserve(ANA, retry));
    assertThat(second).isNotEqualTo(first);
    assertThat(refusalOf(rig.plan(ANA, first, stage(0))).reason()).isEqualTo(Reason.EXPIRED);
    rig.plan(ANA, second, stage(1));

    // Forgetting the first job must not free the key of the second.
    for (int i = 0; i < 3; i++) {
      rig.submit(ANA, stage(0));
    }
    rig.now = rig.now.plus(Duration.ofMinutes(12));
    rig.passSeconds(5);
    assertThat(rig.core.job(first)).isEmpty();
    assertThat(idOf(rig.reserve(ANA, retry))).isEqualTo(second);
  }

  @Test
  void aClientsClockIsJudgedByTheMachinesWhileTheLeaderHoldsBackAStep() {
    long machineMs = rig.now.plus(Duration.ofHours(8)).toEpochMilli();
    var level = ReserveRequest.of("level", "hash", machineMs, "a").build();
    var ahead = ReserveRequest.of("ahead", "hash", machineMs + 16 * 60_000, "b").build();

    assertThat(
            rig.request(
                n -> new Event.Reserve(n, ANA, level, rig.published, machineMs, KeyMarks.NONE, 0)))
        .isNotInstanceOf(Effect.Refuse.class);
    assertThat(
            refusalOf(
                    rig.request(
                        n ->
                            new Event.Reserve(
                                n, ANA, ahead, rig.published, machineMs, KeyMarks.NONE, 0)))
                .message())
        .contains("15 minutes ahead");
  }

  @Test
  void anAbandonedRetryFreesNoKeyForALateCopyOfTheFirstSubmit() {
    var request = ReserveRequest.of("key", "hash", rig.now.toEpochMilli(), "daily");
    ReserveRequest plain = request.tryId("first").build();
    String first = idOf(rig.plan(ANA, idOf(rig.reserve(ANA, plain)), stage(1)));
    rig.request(number -> new Event.Cancel(number, ANA, first));
    String retry = idOf(rig.reserve(ANA, request.tryId("second").retry(true).build()));
    release(retry, "second");

    assertThat(rig.status(retry).state()).isEqualTo(JobState.ABANDONED);
    assertThat(idOf(rig.reserve(ANA, plain))).isEqualTo(first);
  }

  @Test
  void aKeyMeansTheSameAfterASnapshotThoughItsLaterJobWasForgottenFirst() {
    long ahead = rig.now.plus(Duration.ofMinutes(14)).toEpochMilli();
    ReserveRequest terminated =
        ReserveRequest.of("key", "hash", ahead, "daily")
            .replace(true)
            .readVersion(0L)
            .tryId("old")
            .build();
    String first = idOf(rig.reserve(ANA, terminated));
    release(first, "old");
    String second = idOf(rig.reserve(ANA, append("key", 0, "retry")));
    rig.plan(ANA, second, stage(0));
    for (int i = 0; i < 3; i++) {
      rig.submit(ANA, stage(0));
    }
    rig.now = rig.now.plus(Duration.ofMinutes(12));
    rig.passSeconds(5);
    assertThat(rig.core.job(second)).isEmpty();

    assertThat(idOf(rig.reserve(ANA, terminated))).isEqualTo(first);
    rig.failOver();
    assertThat(idOf(rig.reserve(ANA, terminated))).isEqualTo(first);
  }

  @Test
  void anAdministratorsReplaceLeavesThePathWithItsOwner() {
    pathHolds(1);
    Event.Caller admin = new Event.Caller("root", true);
    rig.plan(admin, idOf(rig.reserve(admin, request("1", "hash", true))), stage(0));
    assertThat(rig.manifests.getFirst().owner()).isEqualTo("ana");
  }
}
