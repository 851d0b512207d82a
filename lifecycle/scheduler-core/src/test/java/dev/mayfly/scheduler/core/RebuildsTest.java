package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.CatalogObject;
import dev.mayfly.proto.ExpireReservation;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds of rebuilding the catalog, and what it makes of missing objects. */
class RebuildsTest {
  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @BeforeEach
  void createTable() {
    tables.define(ANA, creation("t"));
  }

  @Test
  void releasedObjectsAreNotMissedEvenIfTheyAreMoreThanOnePassHolds() {
    List<String> files =
        Stream.of(60_000, 60_000, 5).flatMap(count -> tables.insert("t", count).stream()).toList();
    String needed = files.getLast();
    tables.expire("t", files.subList(0, files.size() - 1));
    rig.passSeconds(10);
    assertThat(files.stream().filter(rig.objects::contains)).containsExactly(needed);
    rig.markers.clear();

    rig.objects.remove(needed);
    assertThat(refusalOf(tables.vouch(Kind.ACCEPT_LOSS)).message()).contains(needed);
    rig.objects.add(needed);
    assertThat(tables.vouch(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
  }

  @Test
  void noCommitIsGivenUpFromBeforeADeletion() {
    tables.define(ANA, creation("u"));
    String lost = tables.insert("t", 1).getFirst();
    String job = tables.entry("t").getHeadFrom().getJob();
    tables.define(ANA, tables.write(Action.DROP, "u"));
    tables.define(ANA, creation("v"));
    rig.objects.remove(lost);
    rig.markers.clear();

    assertThat(refusalOf(tables.vouch(Kind.ACCEPT_LOSS)).message())
        .contains(lost, "s.t would stay damaged");
    tables.vouch(Kind.GIVE_UP_COMMITS);
    assertThat(rig.core.state().catalog().served().in("s"))
        .extracting("name.name")
        .containsExactly("t", "v");
    assertThat(rig.status(job).failure().message()).contains("storage lost an object");
  }

  @Test
  void aJobThatAnOldLogAbandonedFailsIfItsCommitIsDamaged() {
    String job = idOf(rig.reserve(ANA, ""));
    byte[] oldLog = rig.core.snapshot();
    var insert = TransactionSpec.newBuilder().addWrites(tables.write(Action.COMMIT, "t"));
    rig.plan(ANA, job, JobSpec.newBuilder().setTransaction(insert), stage(1).setCommits(true));
    List<String> files = tables.commit(job, 2, List.of());
    tables.define(ANA, creation("u"));
    tables.define(ANA, tables.write(Action.DROP, "u"));
    rig.objects.remove(files.getFirst());

    rig.restartFrom(oldLog);
    rig.apply(LogRecord.newBuilder().setExpire(ExpireReservation.newBuilder().setJob(job)));
    assertThat(rig.status(job).state()).isEqualTo(JobState.ABANDONED);
    tables.vouch(Kind.GIVE_UP_COMMITS);
    rig.passSeconds(10);

    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
    assertThat(rig.status(job).failure().message()).contains("storage lost an object");
    assertThat(rig.objects).contains(files.getLast());
  }

  @Test
  void aRebuildDoesNotWaitForEachOfATablesCopiesInTurn() {
    int commits = 320;
    IntStream.range(0, commits)
        .forEach(
            _ ->
                tables.define(
                    ANA, tables.write(Action.ALTER, "t").setHead(creation("t").getHead())));
    rig.markers.clear();
    rig.storageIsSilent = true;

    tables.vouch(Kind.ACCEPT_LOSS);
    int rounds = 0;
    for (; rig.core.state().catalog().era() == 0 && rounds < 2 * commits; rounds++) {
      rig.answerLate();
      rig.handle(new Event.Tick());
    }

    assertThat(rounds).isLessThan(commits / 2);
  }

  @Test
  void aRebuildReplaysOnlyTheCopiesSinceTheLastSummaryButOne() {
    byte[] oldLog = rig.core.snapshot();
    IntStream.range(0, 1100).forEach(number -> tables.define(ANA, creation("t" + number)));
    Map<String, Integer> reads = new HashMap<>();
    rig.storageFails =
        work -> {
          if (work instanceof Effect.Get get) {
            reads.merge(get.key(), 1, Integer::sum);
          }
          return work.equals(new Effect.ListKeys(CatalogObjects.COPIES));
        };
    rig.restartFrom(oldLog);

    assertThat(tables.vouch(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    assertThat(rig.core.state().catalog().served().in("s")).hasSize(1101);
    assertThat(reads.values())
        .as("a replay takes three reads")
        .filteredOn(count -> count > 2)
        .isNotEmpty()
        .hasSizeLessThan(10);
    assertThat(reads).as("each is read for its keys and its files").hasSizeGreaterThan(1100);
    assertThat(rig.objects).filteredOn(key -> key.startsWith(CatalogObjects.SUMMARIES)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatCommittedBeforeThoseCopiesKeepsItsFilesUnderALogThatSawItRun(boolean copyIsLost) {
    String job = tables.define(ANA, tables.write(Action.COMMIT, "t"));
    byte[] oldLog = rig.core.snapshot();
    List<String> files = tables.commit(job, 1, List.of());
    if (copyIsLost) {
      rig.loseWithSpare(CatalogObjects.copyKey(tables.entry("t").getHeadFrom()));
    }
    IntStream.range(0, 20).forEach(number -> tables.define(ANA, creation("t" + number)));
    rig.restartFrom(oldLog);
    assertThat(tables.vouch(copyIsLost ? Kind.GIVE_UP_COMMITS : Kind.ACCEPT_LOSS))
        .isInstanceOf(Effect.Vouched.class);
    rig.passSeconds(10);

    assertThat(rig.objects).containsAll(files);
    assertThat(rig.core.job(job).map(JobStatus::state))
        .isEqualTo(copyIsLost ? Optional.empty() : Optional.of(JobState.SUCCEEDED));
  }

  @Test
  void aCopyOfALaterReleaseIsNeverGivenUp() {
    String copy = CatalogObjects.copyKey(tables.entry("t").getHeadFrom());
    rig.written.put(copy, CatalogObject.newBuilder().setFormatVersion(2).build().toByteString());
    rig.markers.clear();
    assertThat(refusalOf(tables.vouch(Kind.GIVE_UP_COMMITS)).message())
        .contains(copy, "later release");
  }

  @Test
  void aMissingCopyCostsNoCommitWhoseDeletionIsOnItsWay() {
    while (rig.objects.stream().noneMatch(key -> key.startsWith(CatalogObjects.SUMMARIES))) {
      tables.insert("t", 1);
    }
    tables.define(ANA, creation("u"));
    String copy = CatalogObjects.copyKey(tables.entry("u").getHeadFrom());
    String head = tables.entry("t").getHead().getKey();
    Set<String> onTheirWay = new HashSet<>();
    rig.storageFails =
        work -> {
          if (work instanceof Effect.Delete(List<String> keys) && keys.contains(head)) {
            onTheirWay.addAll(keys);
            return true;
          }
          return false;
        };
    tables.define(ANA, tables.write(Action.DROP, "t"));
    rig.passSeconds(10);
    assertThat(onTheirWay).contains(head);

    rig.loseWithSpare(copy);
    rig.markers.clear();
    rig.failOver();
    assertThat(refusalOf(tables.vouch(Kind.ACCEPT_LOSS)).message())
        .contains(copy.substring(0, copy.lastIndexOf('-')));
    assertThat(tables.vouch(Kind.GIVE_UP_COMMITS)).isInstanceOf(Effect.Vouched.class);

    assertThat(rig.core.state().catalog().served().in("s"))
        .extracting("name.name")
        .containsExactly("u");
  }

  @Test
  void aFileFromBeforeTheReplayedCopiesIsMissedUnlessItWasReleased() {
    List<String> files = tables.insert("t", 2);
    tables.expire("t", files.subList(0, 1));
    rig.passSeconds(10);
    IntStream.range(0, 30).forEach(_ -> tables.insert("t", 1));
    assertThat(rig.objects).doesNotContain(files.getFirst());

    rig.markers.clear();
    rig.objects.remove(files.getLast());
    assertThat(refusalOf(tables.vouch(Kind.ACCEPT_LOSS)).message())
        .contains(files.getLast(), "s.t would stay damaged");

    rig.objects.add(files.getLast());
    assertThat(tables.vouch(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
  }
}
