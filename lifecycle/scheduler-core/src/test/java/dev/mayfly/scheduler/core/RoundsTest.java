package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits are served once a marker holds them, and get their own copies afterwards. */
class RoundsTest {
  private TableRig tables = new TableRig();
  private Rig rig = tables.rig;

  @Test
  void aCommitTakesFourTripsAfterItsLastTask() {
    tables.define(ANA, creation("t"));
    String job = tables.define(ANA, tables.write(Action.COMMIT, "t"));
    rig.storageIsSilent = true;
    tables.commit(job, 3, List.of());

    assertThat(tripsUntilSuccess(List.of(job))).isEqualTo(4);
  }

  @Test
  void commitsShareTheirTrips() {
    rig.storageIsSilent = true;
    List<String> jobs =
        IntStream.range(0, 4)
            .mapToObj(number -> tables.define(ANA, creation("t" + number)))
            .toList();

    // The first has a marker to itself, and the others are checked beside its round.
    assertThat(tripsUntilSuccess(jobs)).isEqualTo(6);
  }

  @Test
  void aLostLogCostsNoCommitThatIsOnlyInItsRound() {
    rig.storageFails = RoundsTest::files;
    load("a");
    IntStream.range(0, 40).forEach(_ -> tables.vouch(Kind.MARK));
    load("b");
    assertThat(rig.objects).noneMatch(key -> key.startsWith(CatalogObjects.MARKS));
    assertThat(rig.markers).hasSizeLessThan(25);
    loseLog();

    assertThat(accept()).isEmpty();
    assertThat(names()).containsExactly("a", "b");
    assertThat(load("a")).isEqualTo(CommitStatus.Outcome.REPEAT);
  }

  @Test
  void theLogHoldsAKeyUntilItsMarkIsFiled() {
    rig.storageFails = RoundsTest::files;
    load("a");
    rig.now = rig.now.plus(Duration.ofDays(30));
    rig.passSeconds(5);
    rig.failOver();
    assertThat(rig.core.state().jobs()).isEmpty();

    assertThat(load("a")).isEqualTo(CommitStatus.Outcome.REPEAT);
    rig.storageFails = _ -> false;
    rig.passSeconds(6);
    assertThat(rig.objects).contains(CatalogObjects.markKey("a", 0));
    assertThat(rig.core.state().catalog().unfiled()).isEmpty();
  }

  @Test
  void aMarkThatWentToAnotherDiskIsWrittenAgain() {
    String mark = CatalogObjects.markKey("a", 0);
    List<Effect.StorageWork> writes = new ArrayList<>();
    rig.storageFails =
        work -> {
          if (work instanceof Effect.Put put && put.key().equals(mark)) {
            writes.add(put);
          } else if (work.equals(new Effect.FindKey(mark)) && writes.size() == 1) {
            rig.lose(mark);
          }
          return false;
        };
    load("a");

    assertThat(writes).hasSize(2);
    assertThat(rig.objects).contains(mark);
    assertThat(rig.core.state().catalog().unfiled()).isEmpty();
  }

  @Test
  void aRebuildReadsTheCopiesOfBothLevels() {
    tables = TableRig.beforeTheRaise();
    rig = tables.rig;
    load("old");
    assertThat(rounds()).isEmpty();
    rig.apply(LogRecord.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(7)));
    load("filed");
    rig.storageFails = RoundsTest::files;
    load("unfiled");
    loseLog();

    assertThat(accept()).isEmpty();
    assertThat(names()).containsExactly("filed", "old", "unfiled");
    names().forEach(key -> assertThat(load(key)).isEqualTo(CommitStatus.Outcome.REPEAT));
  }

  @Test
  void beforeTheRaiseACommitStillWaitsForItsCopy() {
    tables = TableRig.beforeTheRaise();
    rig = tables.rig;
    rig.storageFails = Rig::writesCopy;
    String job = tables.define(ANA, creation("t"));
    rig.passSeconds(60);
    assertThat(rig.status(job).state()).isEqualTo(JobState.PUBLISHING);

    rig.storageFails = _ -> false;
    rig.passSeconds(6);
    assertThat(names()).containsExactly("t");
  }

  @Test
  void theLastReleaseCanTellThatARoundHasCommitsWhichItLacks() {
    load("a");

    assertThat(CatalogObjects.decode(rig.written.get(rounds().getLast()), CommitId.parser()))
        .map(CommitId::getSequence)
        .contains(rig.core.state().catalog().lastServed().getSequence());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRoundIsReadFromItsSpare(boolean damaged) {
    rig.storageFails = RoundsTest::files;
    load("a");
    String round = rounds().get(rounds().size() - 2);
    rig.written.put(round, ByteString.copyFromUtf8("damaged"));
    if (!damaged) {
      rig.markers.remove(round);
    }
    loseLog();

    assertThat(accept()).isEmpty();
    assertThat(names()).containsExactly("a");
  }

  @Test
  void aRoundThatIsDamagedWithItsSpareIsNotGivenUpUnasked() {
    rig.storageFails = RoundsTest::files;
    load("a");
    List<String> both = rounds().subList(rounds().size() - 2, rounds().size());
    both.forEach(key -> rig.written.put(key, ByteString.copyFromUtf8("damaged")));
    loseLog();

    assertThat(refusalOf(tables.vouch(Kind.ACCEPT_LOSS)).message()).contains(both.getFirst());
  }

  @Test
  void aLateRoundOfALogThatWentBackDisplacesNoCommit() {
    Map<String, ByteString> late = new HashMap<>();
    List<byte[]> beforeTheSeals = new ArrayList<>();
    rig.storageFails =
        work -> {
          if (work instanceof Effect.FindFiles) {
            beforeTheSeals.add(rig.core.snapshot());
          } else if (Rig.writesRound(work)) {
            late.put(((Effect.Put) work).key(), ((Effect.Put) work).bytes());
          }
          return Rig.writesRound(work);
        };
    String lost = tables.define(ANA, creation("lost"));
    rig.storageIsSilent = true;
    rig.restartFrom(beforeTheSeals.getFirst());
    rig.request(number -> new Event.Cancel(number, ANA, lost));
    rig.storageFails = _ -> false;
    rig.storageIsSilent = false;
    rig.failOver();
    load("reported");
    assertThat(late).hasSize(2);
    rig.markers.addAll(late.keySet());
    rig.written.putAll(late);
    loseLog();

    assertThat(accept()).isEmpty();
    assertThat(names()).containsExactly("reported");
  }

  /** Markers are tidied in batches, so one of these counts has the round in a batch. */
  @Test
  void aLogThatWentBackByAMomentKeepsTheRoundOfWhatWasServed() {
    for (int markers = 0; markers < 20; markers++) {
      tables = new TableRig();
      rig = tables.rig;
      IntStream.range(0, markers).forEach(_ -> tables.vouch(Kind.MARK));
      List<byte[]> beforeTheSuccess = new ArrayList<>();
      rig.storageFails =
          work -> {
            if (Rig.writesRound(work)) {
              beforeTheSuccess.add(rig.core.snapshot());
            }
            return files(work);
          };
      load("t");
      String copy = CatalogObjects.copyKey(rig.core.state().catalog().lastServed());
      rig.storageFails = Rig::writesRound;
      rig.restartFrom(beforeTheSuccess.getFirst());

      assertThat(rig.core.loss()).isEmpty();
      assertThat(rounds().stream().flatMap(key -> Rig.inRound(rig.written.get(key))))
          .contains(copy);
    }
  }

  @Test
  void aBackupFromJustBeforeTheLastFileIsNotTakenForTheDisk() {
    tables.define(ANA, creation("t"));
    String job = tables.define(ANA, tables.write(Action.COMMIT, "t"));
    tables.vouch(Kind.MARK);
    Runnable backup = rig.backUpBucket();
    rig.storageIsSilent = true;
    tables.commit(job, 1, List.of());
    rig.storageFails =
        work -> {
          if (work instanceof Effect.Put) {
            rig.storageFails = _ -> false;
            backup.run();
          }
          return false;
        };
    rig.storageIsSilent = false;
    rig.answerLate();
    rig.passSeconds(1);

    assertThat(rig.status(job).counts().rollbacks()).isEqualTo(1);
    assertThat(tables.entry("t").getVersion()).isEqualTo(1);
  }

  @Test
  void commitsWaitOnceAThousandAreUnfiled() {
    rig.storageFails = RoundsTest::files;
    String last = "";
    for (int number = 0; number <= 1000; number++) {
      last = tables.define(ANA, creation("t" + number));
    }
    rig.passSeconds(1);
    assertThat(rig.status(last).state()).isEqualTo(JobState.PUBLISHING);
    assertThat(rig.status(last).waitingFor()).contains("SlowDown");

    rig.storageFails = _ -> false;
    rig.passSeconds(6);
    assertThat(rig.status(last).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.markers).hasSizeLessThan(25);
  }

  private int tripsUntilSuccess(List<String> jobs) {
    int trips = 0;
    while (trips < 20
        && jobs.stream().anyMatch(job -> rig.status(job).state() != JobState.SUCCEEDED)) {
      rig.answerLate();
      rig.pass(Duration.ofMillis(100));
      trips++;
    }
    return trips;
  }

  private static boolean files(Effect.StorageWork work) {
    return work instanceof Effect.Put put
        && !put.key().startsWith(MarkerKey.PREFIX)
        && !put.key().startsWith(CatalogObjects.SUMMARIES);
  }

  private void loseLog() {
    rig.storageFails = _ -> false;
    rig.loseLog();
  }

  /** Creates a table under a key of the same name. */
  private CommitStatus.Outcome load(String key) {
    String job =
        tables.submit(
            ANA,
            TransactionSpec.newBuilder()
                .setKey(key)
                .setStatementHash("hash")
                .addWrites(creation(key)));
    return rig.status(job).commit().outcome();
  }

  private List<String> rounds() {
    return rig.markers.stream()
        .filter(key -> Rig.inRound(rig.written.get(key)).findAny().isPresent())
        .toList();
  }

  private List<String> names() {
    return rig.core
        .state()
        .catalog()
        .served()
        .in("s")
        .filter(CatalogRecord::hasHead)
        .map(table -> table.getName().getName())
        .toList();
  }

  private List<String> accept() {
    Effect answer = tables.vouch(Kind.ACCEPT_LOSS);
    assertThat(answer).isInstanceOf(Effect.Vouched.class);
    return ((Effect.Vouched) answer)
        .givenUp().stream().filter(line -> line.contains("commit")).toList();
  }
}
