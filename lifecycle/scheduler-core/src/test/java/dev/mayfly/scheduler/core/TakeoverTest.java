package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new cluster takes over the bucket of one that is still at work. */
class TakeoverTest {
  private TableRig old;
  private TableRig next;
  private String file;

  TakeoverTest() {
    startBoth();
  }

  private void startBoth() {
    old = new TableRig();
    old.define(ANA, creation("t"));
    file = old.insert("t", 1).getFirst();
    next = new TableRig(old.rig.rival("next"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatTheOldClusterConfirmsAtAnyStepIsKept(boolean expires) {
    int confirmed = 0;
    for (int steps = 0; ; steps++) {
      startBoth();
      String job = old.define(ANA, old.write(Action.COMMIT, "t"));
      int[] left = {steps};
      next.rig.storageFails = _ -> left[0]-- <= 0;
      if (next.vouch(Kind.ACCEPT_LOSS) != null) {
        assertThat(confirmed).isBetween(1, steps - 1);
        return;
      }
      old.commit(job, 1, expires ? List.of(List.of(file)) : List.of());
      old.rig.passSeconds(8);
      resume(next);

      assertThat(next.vouch(Kind.LOOK)).as("step %s", steps).isInstanceOf(Effect.Vouched.class);
      assertThat(refusalOf(old.vouch(Kind.MARK)).message()).contains("another cluster");
      assertThat(next.rig.objects).contains(next.entry("t").getHead().getKey());
      if (old.rig.status(job).state() == JobState.SUCCEEDED) {
        confirmed++;
        assertThat(next.entry("t").getHeadFrom().getJob()).as("step %s", steps).isEqualTo(job);
      }
    }
  }

  @Test
  void anOldClusterThatWritesMarkersQuicklyIsStoppedToo() {
    holdAt(next, putUnder(MarkerKey.PREFIX));
    for (int marker = 0; marker < 1100; marker++) {
      assertThat(old.vouch(Kind.MARK)).isInstanceOf(Effect.Vouched.class);
    }
    old.insert("t", 1);
    resume(next);

    assertThat(refusalOf(old.vouch(Kind.MARK)).message()).contains("another cluster");
    assertThat(next.vouch(Kind.LOOK)).isInstanceOf(Effect.Vouched.class);
    assertThat(next.entry("t").getHead()).isEqualTo(old.entry("t").getHead());
  }

  @Test
  void aTakeoverThatDiesAfterItsClosingCopyLeavesTheOldClusterStopped() {
    holdAt(next, _ -> next.rig.objects.stream().anyMatch(key -> key.contains("-loss")));

    assertThat(refusalOf(old.vouch(Kind.MARK)).message()).contains("another cluster");
    assertThat(old.vouch(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    assertCommitsOutliveTheLog(old);
  }

  @Test
  void aTakeoverThatIsRefusedLetsTheOldClusterGoOn() {
    old.rig.objects.remove(file);

    assertThat(refusalOf(next.vouch(Kind.ACCEPT_LOSS)).message()).contains(file);
    assertThat(old.vouch(Kind.MARK)).isInstanceOf(Effect.Vouched.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoTakeoversAtOnceTheLaterWins(boolean closing) {
    holdAt(next, closing ? putUnder(CatalogObjects.COPIES) : Effect.ListOutputs.class::isInstance);
    TableRig third = new TableRig(old.rig.rival("third"));
    assertThat(third.vouch(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    third.insert("t", 1);
    resume(next);

    assertThat(next.vouch(Kind.LOOK)).isInstanceOf(Effect.Refuse.class);
    assertCommitsOutliveTheLog(third);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theClosingCopiesOfMovesThatFailedUnderTheLastReleaseCostNothing(boolean logIsLost) {
    leaveUnfencedClosingCopy(leaveUnfencedClosingCopy(old.rig.core.state().catalog().lastServed()));
    old.insert("t", 1);
    var head = old.entry("t").getHead();
    if (logIsLost) {
      old.rig.loseLog();
    } else {
      old.rig.storedAgain.addAll(old.rig.markers);
    }

    assertThat(((Effect.Vouched) old.vouch(Kind.ACCEPT_LOSS)).givenUp())
        .noneMatch(line -> line.contains("commit"));
    assertThat(old.entry("t").getHead()).isEqualTo(head);
    assertCommitsOutliveTheLog(old);
  }

  @Test
  void ifBothClustersWentOnAfterSuchAMoveTheOperatorChooses() {
    CommitId closing = leaveUnfencedClosingCopy(old.rig.core.state().catalog().lastServed());
    store(
        CommitId.newBuilder().setSequence(closing.getSequence() + 1).setJob("t_1").build(),
        CatalogCommit.newBuilder().setPrevious(closing));
    old.insert("t", 1);
    String job = old.entry("t").getHeadFrom().getJob();
    old.rig.loseLog();

    assertThat(refusalOf(old.vouch(Kind.ACCEPT_LOSS)).message())
        .contains(CatalogObjects.copyKey(closing), job);
    assertThat(((Effect.Vouched) old.vouch(Kind.GIVE_UP_COMMITS)).givenUp())
        .anyMatch(line -> line.contains(job));
    assertCommitsOutliveTheLog(old);
  }

  private CommitId leaveUnfencedClosingCopy(CommitId previous) {
    long era = previous.getSequence() + 1_500_000;
    CommitId id = CommitId.newBuilder().setSequence(era).setJob("loss1").build();
    var catalog = old.rig.core.state().catalog();
    store(
        id,
        CatalogCommit.newBuilder()
            .setPrevious(previous)
            .setAfterLoss(
                catalog.save().toBuilder()
                    .setLast(id)
                    .setEra(era)
                    .addAllEarlierEras(catalog.eras())));
    return id;
  }

  private void store(CommitId id, CatalogCommit.Builder copy) {
    copy.setSummary(CommitSummary.newBuilder().setId(id).setAtMs(old.rig.now.toEpochMilli()));
    old.rig.objects.add(CatalogObjects.copyKey(id));
    old.rig.written.put(CatalogObjects.copyKey(id), CatalogObjects.encode(copy.build()));
    old.rig.passSeconds(1);
  }

  private static void assertCommitsOutliveTheLog(TableRig cluster) {
    cluster.insert("t", 1);
    var head = cluster.entry("t").getHead();
    cluster.rig.loseLog();
    assertThat(cluster.vouch(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    assertThat(cluster.entry("t").getHead()).isEqualTo(head);
  }

  @Test
  void aRevocationHoldsOnTheFormerClustersBackupOfAnotherHistory() {
    old.define(ANA, right(old, Action.GRANT));
    Runnable early = old.rig.backUpBucket();
    byte[] log = old.rig.core.snapshot();
    old.insert("t", 1);
    Runnable other = old.rig.backUpBucket();
    early.run();
    old.rig.restartFrom(log);
    old.insert("t", 1);
    assertThat(next.vouch(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    next.define(ANA, right(next, Action.REVOKE));
    assertThat(next.entry("t").getGrantsList()).isEmpty();
    other.run();

    assertThat(next.vouch(Kind.GIVE_UP_COMMITS)).isInstanceOf(Effect.Vouched.class);

    assertThat(next.entry("t").getGrantsList()).isEmpty();
  }

  private static WriteSpec.Builder right(TableRig cluster, Action action) {
    return cluster.write(action, "t").setUser("bo").addPrivileges(Right.SELECT);
  }

  private static Predicate<Effect.StorageWork> putUnder(String prefix) {
    return work -> work instanceof Effect.Put put && put.key().startsWith(prefix);
  }

  private static void holdAt(TableRig cluster, Predicate<Effect.StorageWork> step) {
    cluster.rig.storageFails = step;
    assertThat(cluster.vouch(Kind.ACCEPT_LOSS)).isNull();
  }

  private static void resume(TableRig cluster) {
    cluster.rig.storageFails = _ -> false;
    cluster.rig.passSeconds(1);
  }
}
