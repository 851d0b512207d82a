package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A member that comes back with an old disk must not help elect a leader that lacks an entry. */
@Timeout(90)
class VoteFloorTest {
  @TempDir Path root;

  /** The leader, the follower that forgets, and the one that never had the entries. */
  private record Cast(String a, String b, String c) {}

  private static Cast commitOnAAndBThenRollBBack(Members members) throws IOException {
    members.useRelays();
    members.startAll();
    members.commit(10);
    members.awaitAgreement();
    Cast cast =
        new Cast(
            members.leader().name(), members.followers().getFirst(), members.followers().getLast());
    members.backUp(cast.b());
    members.cut(cast.a(), cast.c());
    members.commit(10);
    members.stop(cast.b());
    members.rollBack(cast.b());
    assertThat(members.node(cast.c()).ledger().entries()).hasSize(10);
    return cast;
  }

  private static void assertNoLeaderUntilAReturns(Members members, Cast cast) throws Exception {
    members.assertNobodyLeads();
    members.heal();
    members.start(cast.a());
    members.awaitAgreement();
    assertThat(members.node(cast.b()).ledger().entries()).hasSize(20);
  }

  @Test
  void withoutItsFloorAMemberVotesForNobody() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      Cast cast = commitOnAAndBThenRollBBack(members);
      members.stop(cast.a());
      members.start(cast.b());
      assertNoLeaderUntilAReturns(members, cast);
    }
  }

  /** C has never restarted, so it would vote for B, and B's stale log would let B vote for C. */
  @Test
  void belowItsFloorAMemberVotesNeitherForAnotherNorForItself() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      Cast cast = commitOnAAndBThenRollBBack(members);
      members.cut(cast.a(), cast.b());
      ReplicatedLog b = members.start(cast.b()).log();
      Members.await("B's floor", () -> b.status().role() != LogStatus.Role.GATED);
      members.stop(cast.a());
      assertNoLeaderUntilAReturns(members, cast);
    }
  }

  @Test
  void theFloorBoundsTermsAndEntries() {
    VoteFloor floor = new VoteFloor();
    assertThat(floor.allowsLeader(9)).isFalse();
    floor.learn(List.of(report(5, new Position(3, 90)), report(4, new Position(4, 20))));

    assertThat(floor.allowsLeader(4)).isFalse();
    assertThat(floor.allowsLeader(5)).isTrue();
    assertThat(floor.allowsVote(5, new Position(4, 20), false)).isFalse();
    assertThat(floor.allowsVote(5, new Position(4, 20), true)).isTrue();
    assertThat(floor.allowsVote(6, new Position(4, 20), false)).isTrue();
    assertThat(floor.allowsVote(6, new Position(4, 19), false)).isFalse();
    assertThat(floor.allowsVote(6, new Position(3, 90), false)).isFalse();
  }

  @Test
  void anEntryThatNobodyHasAnyMoreDoesNotBlockElectionsForEver() {
    VoteFloor floor = new VoteFloor();
    floor.learn(List.of(report(4, new Position(4, 20)), report(4, new Position(4, 18))));
    floor.learn(List.of(report(4, new Position(4, 19)), report(4, new Position(4, 18))));
    assertThat(floor.allowsVote(5, new Position(4, 19), false)).isTrue();
  }

  private static Report report(long term, Position last) {
    return new Report(term, last, false, false);
  }
}
