package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static dev.mayfly.scheduler.core.TableRig.ROOT;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.GrantRecord;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.SpendingCap;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What accepting a loss makes of keys, jobs, rights and caps, when two histories meet. */
class RestoresTest {
  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @BeforeEach
  void createTable() {
    tables.define(ANA, creation("t"));
  }

  @Test
  void aKeyOfAnotherHistoryIsNotSpentThoughABetterBackupHasItsNumber() {
    Runnable worse = backUpBoth();
    passSummaries();
    Runnable better = rig.backUpBucket();
    worse.run();
    String job = load("day");

    better.run();

    assertThat(accept()).anyMatch(line -> line.contains(job) && line.contains("'day'"));
    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
    assertThat(outcomeOf(load("day"))).isEqualTo(CommitStatus.Outcome.COMMITTED);
  }

  @Test
  void aJobThatCommittedInBothHistoriesKeepsTheFilesOfTheOneThatCounts() {
    String job = tables.define(ANA, tables.write(Action.COMMIT, "t"));
    Runnable worse = backUpBoth();
    List<String> files = tables.commit(job, 1, List.of());
    passSummaries();
    Runnable better = rig.backUpBucket();
    worse.run();
    assertThat(tables.commit(job, 1, List.of())).isNotEqualTo(files);
    passSummaries();

    better.run();
    accept();
    rig.now = rig.now.plus(Duration.ofHours(1));
    rig.passSeconds(10);

    assertThat(rig.objects).containsAll(files);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateCopyOfALostCommitSpendsNoKey(boolean withItsMark) {
    landLateCopy(withItsMark);
    String kept = load("kept");
    passSummaries();

    rig.loseLog();
    accept();

    assertThat(outcomeOf(load("lost"))).isEqualTo(CommitStatus.Outcome.COMMITTED);
    assertThat(rig.status(load("kept")).commit().job()).isEqualTo(kept);
  }

  @Test
  void norDoesItHideThatTheRightCopyIsMissing() {
    landLateCopy(false);
    tables.define(ANA, grant(Action.GRANT, "bo"));
    String copy = lastCopy();
    passSummaries();
    rig.loseWithSpare(copy);
    rig.loseLog();

    assertThat(objection()).contains(copy);
  }

  @Test
  void twoLastCommitsOfOneNumberAreLeftToTheOperator() {
    String late = landLateCopy(false);
    load("kept");
    String copy = lastCopy();
    rig.loseLog();

    assertThat(objection()).contains(late, copy);
    rig.lose(late);
    accept();
    assertThat(tables.entry("kept")).isNotNull();
  }

  /** Takes the cluster back to before a commit, whose copy then arrives. Returns its key. */
  private String landLateCopy(boolean withItsMark) {
    Runnable backup = backUpBoth();
    load("lost");
    String copy = lastCopy();
    Map<String, ByteString> late = new HashMap<>(rig.written);
    late.keySet().retainAll(List.of(copy, withItsMark ? CatalogObjects.markKey("lost", 0) : copy));
    backup.run();
    rig.objects.addAll(late.keySet());
    rig.written.putAll(late);
    return copy;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkOfAnEarlierEraIsMadeAgain(boolean damaged) {
    load("day");
    rig.loseLog();
    accept();
    if (damaged) {
      rig.written.put(CatalogObjects.markKey("day", 0), ByteString.copyFromUtf8("damaged"));
    } else {
      rig.lose(CatalogObjects.MARKS);
    }

    rig.loseLog();
    accept();

    assertThat(outcomeOf(load("day"))).isEqualTo(CommitStatus.Outcome.REPEAT);
  }

  @Test
  void aMarkShowsThatTheNewestCopyIsMissing() {
    load("day");
    String copy = lastCopy();
    rig.loseWithSpare(copy);
    rig.loseLog();

    assertThat(objection()).contains(copy);
    tables.vouch(Kind.GIVE_UP_COMMITS);
    assertThat(outcomeOf(load("day"))).isEqualTo(CommitStatus.Outcome.COMMITTED);
  }

  @Test
  void soDoesALogWhoseLastMarkerTheBucketHas() {
    rig.loseWithSpare(CatalogObjects.COPIES);
    rig.storedAgain.addAll(rig.markers);

    assertThat(objection()).contains(lastCopy());
    assertThat(tables.entry("t")).isNotNull();
  }

  @Test
  void aMissingNewestCopyIsNoticedWithNeitherKeyNorLog() {
    tables.define(ANA, creation("u"));
    assertThat(tables.entry("u")).isNotNull();
    rig.passSeconds(10);
    String copy = lastCopy();
    rig.loseWithSpare(copy);
    rig.loseLog();

    assertThat(objection()).contains(copy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatIsLostWithItsMarkIsPutBackFromItsSpare(boolean damaged) {
    load("day");
    String copy = lastCopy();
    passSummaries();
    rig.lose(CatalogObjects.MARKS);
    if (damaged) {
      rig.written.put(copy, ByteString.copyFromUtf8("damaged"));
    } else {
      rig.lose(CatalogObjects.COPIES);
    }
    rig.loseLog();

    assertThat(accept()).noneMatch(line -> line.contains("commit"));
    assertThat(outcomeOf(load("day"))).isEqualTo(CommitStatus.Outcome.REPEAT);
  }

  @Test
  void commitsThatAreGivenUpAreNamedThoughTheirCopiesAreLost() {
    String keyed = load("day");
    rig.loseWithSpare(lastCopy());
    String plain = tables.define(ANA, creation("u"));
    rig.loseWithSpare(lastCopy());
    String whole = tables.define(ANA, creation("v"));
    rig.objects.removeIf(key -> key.startsWith(CatalogObjects.SUMMARIES));
    rig.loseLog();

    assertThat(((Effect.Vouched) tables.vouch(Kind.GIVE_UP_COMMITS)).givenUp())
        .filteredOn(line -> line.startsWith("commit"))
        .satisfiesExactly(
            line -> assertThat(line).contains(keyed, "'day'"),
            line -> assertThat(line).contains(plain),
            line -> assertThat(line).contains(whole));
  }

  @Test
  void aLogWithNoCatalogIsNoticedThoughItsMarkersAgree() {
    Rig bare = new Rig(4);
    bare.objects = rig.objects;
    bare.written = rig.written;
    bare.failOver();
    TableRig restored = new TableRig(bare);

    assertThat(refusalOf(restored.vouch(Kind.LOOK)).message()).contains("log is older");
    restored.vouch(Kind.ACCEPT_LOSS);
    assertThat(restored.entry("t")).isNotNull();
  }

  @Test
  void aSummaryStandsInForTheMissingCopyOfItsOwnCommit() {
    load("day");
    tables.define(ANA, tables.write(Action.DROP, "t"));
    rig.passSeconds(10);
    String copy = lastCopy();
    rig.loseWithSpare(copy);
    rig.loseLog();

    assertThat(objection()).contains(copy);
    tables.vouch(Kind.GIVE_UP_COMMITS);
    assertThat(tables.entry("day")).isNotNull();
    assertThat(tables.entry("t")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"the log is lost", "the log is whole", "the worse backup is empty"})
  void aBetterBackupKeepsItsOwnRights(String how) {
    Runnable worse = rig.backUpBucket();
    tables.define(ANA, grant(Action.GRANT, "bo"));
    tables.define(ROOT, tables.write(Action.SET_OWNER, "t").setUser("cy"));
    Runnable better = rig.backUpBucket();
    worse.run();
    if (how.endsWith("lost")) {
      rig.loseLog();
    } else if (how.endsWith("empty")) {
      rig.lose("");
    }
    accept();

    better.run();
    accept();

    assertThat(tables.entry("t").getOwner()).isEqualTo("cy");
    assertThat(grantees()).containsExactly("bo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butUndoesNoRevocationThatItLacks(boolean onTheWorse) {
    Runnable worse = rig.backUpBucket();
    tables.define(ANA, grant(Action.GRANT, "bo"));
    Runnable better = rig.backUpBucket();
    if (!onTheWorse) {
      tables.define(ANA, grant(Action.REVOKE, "bo"));
    }
    worse.run();
    accept();
    if (onTheWorse) {
      tables.define(ANA, grant(Action.GRANT, "bo"));
      tables.define(ANA, grant(Action.REVOKE, "bo"));
    }

    better.run();

    assertThat(accept()).contains("the grant of SELECT on s.t to bo");
    assertThat(grantees()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableThatWasReplacedKeepsTheGrantsThatNobodyRevoked(boolean byCopies) {
    tables.define(ANA, grant(Action.GRANT, "bo"));
    tables.define(ANA, grant(Action.GRANT, "cy"));
    Runnable backup = rig.backUpBucket();
    load("day");
    String copy = lastCopy();
    tables.define(ANA, creation("t").setId(tables.entry("t").getId()));
    tables.define(ANA, grant(Action.REVOKE, "cy"));
    if (byCopies) {
      rig.loseWithSpare(copy);
      rig.loseLog();
    } else {
      backup.run();
    }

    tables.vouch(Kind.GIVE_UP_COMMITS);

    assertThat(tables.entry("day")).isNull();
    assertThat(grantees()).containsExactly("bo");
  }

  @Test
  void aTableDroppedSinceTheBackupComesBackWithItsGrants() {
    tables.define(ANA, grant(Action.GRANT, "bo"));
    assertThat(grantees()).containsExactly("bo");
    Runnable backup = rig.backUpBucket();
    tables.define(ANA, tables.write(Action.DROP, "t"));
    backup.run();

    accept();

    assertThat(grantees()).containsExactly("bo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfAnotherUserHasMadeATableOfItsName(boolean inOneTransaction) {
    tables.define(ANA, grant(Action.GRANT, "bo"));
    Runnable backup = rig.backUpBucket();
    WriteSpec.Builder drop = tables.write(Action.DROP, "t");
    if (inOneTransaction) {
      tables.submit(
          TableRig.ROOT, TransactionSpec.newBuilder().addWrites(drop).addWrites(creation("t")));
    } else {
      tables.define(ANA, drop);
      tables.define(TableRig.ROOT, creation("t"));
    }
    assertThat(tables.entry("t").getOwner()).isEqualTo("root");
    backup.run();

    accept();

    assertThat(grantees()).containsExactly("bo");
    assertThat(tables.entry("t").getOwner()).isEqualTo("ana");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRightThatWasTakenFromALaterTableOfItsNameStaysTaken(boolean wasGrantedAgain) {
    tables.define(ANA, grant(Action.GRANT, "bo"));
    tables.define(ANA, grant(Action.GRANT, "cy"));
    Runnable backup = rig.backUpBucket();
    makeAgain();
    if (wasGrantedAgain) {
      tables.define(ANA, grant(Action.GRANT, "cy"));
    }
    tables.define(ANA, grant(Action.REVOKE, "cy"));
    tables.define(TableRig.ROOT, tables.write(Action.SET_OWNER, "t").setUser("cy"));
    tables.define(TableRig.ROOT, tables.write(Action.DROP, "t"));
    tables.define(TableRig.ROOT, creation("t"));
    rig.restartFrom(rig.core.snapshot());
    backup.run();

    accept();

    assertThat(grantees()).containsExactly("bo");
    assertThat(tables.entry("t").getOwner()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 120})
  void aRebuiltLogStillKnowsTheGrantsOfADroppedTable(int secondsForASummary) {
    tables.define(ANA, grant(Action.GRANT, "bo"));
    tables.define(ANA, grant(Action.GRANT, "cy"));
    Runnable backup = rig.backUpBucket();
    tables.define(ANA, grant(Action.REVOKE, "cy"));
    tables.define(ANA, tables.write(Action.DROP, "t"));
    rig.passSeconds(secondsForASummary);
    rig.loseLog();
    accept();
    tables.define(ANA, creation("t"));
    tables.define(ANA, grant(Action.GRANT, "cy"));
    backup.run();

    accept();

    assertThat(grantees()).containsExactly("bo");
  }

  @Test
  void aRebuiltLogTellsItsRevocationFromAnotherHistorysCommitOfThatNumber() {
    tables.define(ANA, grant(Action.GRANT, "bo"));
    Runnable early = rig.backUpBucket();
    byte[] log = rig.core.snapshot();
    tables.define(ANA, grant(Action.GRANT, "bo"));
    Runnable other = rig.backUpBucket();
    early.run();
    rig.restartFrom(log);
    tables.define(ANA, grant(Action.REVOKE, "bo"));
    rig.loseLog();
    accept();
    other.run();

    accept();

    assertThat(grantees()).isEmpty();
  }

  private void makeAgain() {
    tables.define(ANA, tables.write(Action.DROP, "t"));
    tables.define(ANA, creation("t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "replaced", "renamed", "made again"})
  void butNotWithThoseThatWereRevoked(String how) {
    tables.define(ANA, grant(Action.GRANT, "bo"));
    tables.define(ANA, grant(Action.GRANT, "cy"));
    Runnable backup = rig.backUpBucket();
    if (how.equals("replaced")) {
      tables.define(ANA, creation("t").setId(tables.entry("t").getId()));
    }
    tables.define(ANA, grant(Action.REVOKE, "cy"));
    if (how.equals("renamed")) {
      tables.define(ANA, tables.write(Action.RENAME, "t").setNewName(TableRig.name("u")));
    }
    tables.define(ANA, tables.write(Action.DROP, how.equals("renamed") ? "u" : "t"));
    if (how.equals("made again")) {
      tables.define(ANA, creation("t"));
      tables.define(ANA, grant(Action.GRANT, "bo"));
      tables.define(ANA, grant(Action.GRANT, "cy"));
    }
    rig.restartFrom(rig.core.snapshot());
    backup.run();

    assertThat(accept()).contains("the grant of SELECT on s.t to cy");
    assertThat(grantees()).containsExactly("bo");
  }

  @Test
  void aRightThatWasPassedOnAndIsNowDirectStays() {
    tables.define(ANA, grant(Action.GRANT, "cy").setGrantOption(true));
    tables.define(new Event.Caller("cy", false), grant(Action.GRANT, "bo"));
    assertThat(tables.entry("t").getGrants(1).getGrantor()).isEqualTo("cy");
    Runnable backup = rig.backUpBucket();
    tables.define(ANA, grant(Action.GRANT, "bo"));
    tables.define(ANA, grant(Action.REVOKE, "cy"));
    backup.run();

    assertThat(accept()).noneMatch(line -> line.endsWith("to bo"));
    assertThat(grantees()).containsOnly("bo");
    assertThat(tables.entry("t").getGrantsList()).anyMatch(grant -> grant.getGrantor().isEmpty());
  }

  @Test
  void anEntryWhoseOwnerHasChangedSinceTheBackupBelongsToNeither() {
    Runnable backup = rig.backUpBucket();
    tables.define(ROOT, tables.write(Action.SET_OWNER, "t").setUser("bo"));
    backup.run();

    assertThat(accept()).anyMatch(line -> line.startsWith("the ownership of s.t by ana"));
    assertThat(tables.entry("t").getOwner()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatIsNotRefusedIfAnOldDiskAnswersTheReadOfItsMark(boolean onlyAsks) {
    load("day");
    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    String mark = CatalogObjects.markKey("day", 0);
    ByteString bytes = rig.written.get(mark);
    AtomicInteger reads = new AtomicInteger();
    rig.storageFails =
        work -> {
          rig.written.put(mark, bytes);
          if (work instanceof Effect.Get get
              && get.key().equals(mark)
              && reads.getAndIncrement() == 0) {
            rig.written.remove(mark);
          }
          return false;
        };

    if (onlyAsks) {
      assertThat(rig.request(number -> new Event.AskKey(number, ANA, new CommitKey("day", "x"))))
          .isInstanceOf(Effect.KeyAnswer.class);
    } else {
      String again = load("day");
      rig.passSeconds(6);
      assertThat(outcomeOf(again)).isEqualTo(CommitStatus.Outcome.REPEAT);
    }
    assertThat(reads).hasPositiveValue();
  }

  @Test
  void aKeyWhoseLookAloneReachedAnOldDiskIsSoughtAgain() {
    String job = load("day");
    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    assertThat(rig.core.job(job)).isEmpty();
    String mark = CatalogObjects.markKey("day", 0);
    List<String> markers = new ArrayList<>();
    rig.storageFails =
        work -> {
          rig.markers.addAll(markers);
          rig.objects.add(mark);
          if (work.toString().contains(mark) && markers.isEmpty()) {
            markers.addAll(rig.markers);
            rig.markers.clear();
            rig.objects.remove(mark);
          }
          return false;
        };

    String again = load("day");
    rig.passSeconds(6);

    assertThat(markers).isNotEmpty();
    assertThat(outcomeOf(again)).isEqualTo(CommitStatus.Outcome.REPEAT);
  }

  @Test
  void aSubmitFromBeforeALostLogDoesNotRunAgain() {
    ReserveRequest request = ReserveRequest.of("key", "hash", rig.now.toEpochMilli(), "").build();
    var write = TransactionSpec.newBuilder().addWrites(grant(Action.GRANT, "bo"));
    rig.plan(
        ANA, idOf(rig.reserve(ANA, request)), JobSpec.newBuilder().setTransaction(write), stage(0));
    rig.passSeconds(1);

    rig.loseLog();
    accept();
    rig.failOver();

    assertThat(refusalOf(rig.reserve(ANA, request)).reason()).isEqualTo(Refusal.Reason.EXPIRED);
    assertThat(rig.core.jobs()).isEmpty();
    assertThat(outcomeOf(load("day"))).isEqualTo(CommitStatus.Outcome.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLatestCapsOutliveTheLogOrTheBucket(boolean logIsLost) {
    cap(5);
    Runnable backup = rig.backUpBucket();
    cap(2);
    if (logIsLost) {
      rig.loseLog();
    } else {
      backup.run();
    }
    accept();
    assertThat(rig.core.state().spending().capOf("ana")).contains(2.0);

    rig.passSeconds(1);
    rig.loseLog();
    accept();
    assertThat(rig.core.state().spending().capOf("ana")).contains(2.0);
  }

  @Test
  void aLostLogSaysThatACapCanBeSpentAgain() {
    cap(5);
    rig.loseLog();

    assertThat(accept()).contains("today's spending, so that each cap can be spent again");
  }

  @Test
  void aQueryWhoseResultHadExpiredStaysSucceeded() {
    String job = idOf(rig.plan(ANA, idOf(rig.reserve(ANA, GatewayKeys.RESULTS + "q")), stage(1)));
    rig.dial().finish();
    rig.request(number -> new Event.Prune(number, job));
    rig.manifests.clear();
    rig.markers.clear();

    accept();

    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.objects).noneMatch(key -> key.startsWith(GatewayKeys.RESULTS));
  }

  private void cap(double dollars) {
    rig.apply(
        LogRecord.newBuilder()
            .setSetCap(SpendingCap.newBuilder().setAnalyst("ana").setDollars(dollars)));
    rig.passSeconds(1);
  }

  private Runnable backUpBoth() {
    Runnable bucket = rig.backUpBucket();
    byte[] log = rig.core.snapshot();
    return () -> {
      rig.now = rig.now.plusSeconds(1);
      bucket.run();
      rig.restartFrom(log);
    };
  }

  /** Leaves all commits so far below the summary from which a rebuild starts. */
  private void passSummaries() {
    IntStream.range(0, 12).forEach(_ -> tables.define(ANA, creation("t" + rig.nextNumber())));
  }

  /** Creates a table under a key of the same name. */
  private String load(String key) {
    return tables.submit(
        ANA,
        TransactionSpec.newBuilder().setKey(key).setStatementHash("hash").addWrites(creation(key)));
  }

  private CommitStatus.Outcome outcomeOf(String job) {
    return rig.status(job).commit().outcome();
  }

  private WriteSpec.Builder grant(Action action, String user) {
    return tables.write(action, "t").setUser(user).addPrivileges(Right.SELECT);
  }

  private List<String> grantees() {
    return tables.entry("t").getGrantsList().stream().map(GrantRecord::getGrantee).toList();
  }

  private String lastCopy() {
    return CatalogObjects.copyKey(rig.core.state().catalog().lastServed());
  }

  private String objection() {
    return refusalOf(tables.vouch(Kind.ACCEPT_LOSS)).message();
  }

  private List<String> accept() {
    Effect answer = tables.vouch(Kind.ACCEPT_LOSS);
    assertThat(answer).isInstanceOf(Effect.Vouched.class);
    return ((Effect.Vouched) answer).givenUp();
  }
}
