package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.testports.TestPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's action on current disks must not make a second majority. */
@Timeout(120)
class TwoMajoritiesTest {
  @TempDir Path root;

  @Test
  void anOverrideDuringGrowthDoesNotLeaveOutTwoOfTheFirstThree() throws Exception {
    try (Members members = new Members(root, "a", "b", "c", "d", "e")) {
      members.tuning = Members.PATIENT;
      for (String name : List.of("a", "b", "c")) {
        members.startAmongThree(name);
      }
      members.commit(1);
      members.awaitAgreement();
      Members.Node ofThree = members.leader();
      String grown = members.followers().getFirst();
      members.stop(grown);
      // As when it has found all four ready, and is cut off before the other two ask.
      StoredMembers.store(members.settings(grown));
      members.commit(5);

      List<String> overridden = List.of(grown, "d", "e");
      for (String name : overridden) {
        members.start(name);
      }
      List<CompletableFuture<Void>> overrides =
          overridden.stream().map(name -> members.node(name).log().overrideWait()).toList();
      Thread.sleep(members.tuning.electionTimeout().multipliedBy(3));

      assertThat(ofThree.log().readBarrier().join()).isTrue();
      for (String name : overridden) {
        Members.Node node = members.node(name);
        assertThat(node.log().readBarrier().join())
            .as("%s leads too, with %s of %s", name, node.ledger().entries(), members.acknowledged)
            .isFalse();
      }
      for (CompletableFuture<Void> override : overrides) {
        assertThatThrownBy(override::join).hasMessageContaining("never caught up as one of five");
      }
    }
  }

  @Test
  void anOverrideDoesNotLeaveOutAMemberThatRefuses() throws Exception {
    try (Members members = new Members(root, "a", "b", "c", "d", "e")) {
      members.start("c");
      members.startAmongThree("a");
      members.startAmongThree("b");
      members.awaitGated("a", "c (its members are");

      assertThatThrownBy(members.node("a").log().overrideWait()::join)
          .hasMessageContaining("a member that refuses it is running");
    }
  }

  @Test
  void aReplacementThatTwoHaveMissedTakesNoPart() throws Exception {
    try (Members members = new Members(root, "a", "b", "c", "d", "e")) {
      members.tuning = Members.PATIENT;
      Member replacement = new Member("e", "127.0.0.1", TestPorts.reserve());
      ReplicatedLog a = members.start("a").log();
      members.start("b");
      assertThatThrownBy(a.replaceMember(replacement)::join)
          .hasMessageContaining("do not start the new member yet");
      members.start("c");
      members.start("d");
      members.addresses.set(4, replacement);

      members.start("e");
      members.awaitGated("e", "c (it has missed this member's replacement");

      a.replaceMember(replacement).join();
      members.awaitAgreement();
    }
  }

  @Test
  void aMemberThatHasForgottenAReplacementTakesNoPart() throws Exception {
    try (Members members = new Members(root, "a", "b", "c", "d", "e")) {
      members.tuning = Members.PATIENT;
      for (String name : List.of("a", "b", "c", "d")) {
        members.start(name);
      }
      LogSettings before = members.settings("d");
      Member replacement = new Member("e", "127.0.0.1", TestPorts.reserve());
      members.node("a").log().replaceMember(replacement).join();
      members.addresses.set(4, replacement);
      members.start("e");
      members.awaitAgreement();
      members.stop("d");
      members.wipe("d");

      members.start(before);
      members.awaitGated("d", "it has missed that e is now at");

      members.node("a").log().replaceMember(replacement).join();
      members.awaitAgreement();
    }
  }

  @Test
  void oneOfThreeThatHasForgottenAReplacementMakesNoMajorityWithTheOldMember() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      LogSettings oldB = members.settings("b");
      LogSettings oldC = members.settings("c");
      members.stop("c");
      Member replacement = new Member("c", "127.0.0.1", TestPorts.reserve());
      members.node("a").log().replaceMember(replacement).join();
      members.stop("b");
      members.wipe("b");

      members.start(oldC);
      members.start(oldB);

      members.awaitGated("b", "it has missed that c is now at");
      members.node("a").log().replaceMember(replacement).join();
      members.stop("c");
      members.wipe("c");
      members.addresses.set(2, replacement);
      members.start("c");
      members.commit(1);
      members.awaitAgreement();
    }
  }

  /** The port stands for a host name that now leads to the new machine. */
  @Test
  void aMemberThatWasReplacedAtItsOwnAddressIsKeptOut() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      LogSettings c = members.settings("c");
      try (PeerLink ofOldMachine =
          new PeerLink("b", new AddressBook(c), new Handshake(c), () -> {})) {
        members.stop("c");
        members.node("a").log().replaceMember(c.self()).join();
        members.wipe("c");
        members.start("c");
        members.awaitAgreement();

        assertThatThrownBy(() -> ofOldMachine.call(PeerCall.REPORT, new byte[0], PeerLink.SLOW))
            .hasMessageContaining("has been replaced");
      }
    }
  }

  /** Both machines run, and the old one keeps its connections in both directions. */
  @Test
  void aLeaderWhoseAddressLeadsToANewMachineCommitsNothingMore() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.useRelays();
      members.startAll();
      Members.Node old = members.leader();
      long term = old.ledger().leadingTerm;
      try (ReplicatedLog oldLog = old.log()) {
        members.startAtTheSameAddress(old.name());
        members.awaitFloor(old.name());

        assertThat(oldLog.readBarrier().join()).isFalse();
        assertThat(oldLog.append(term, new byte[] {'x'}).join()).isNotEqualTo(AppendOutcome.DONE);
        members.awaitAgreement();
      }
    }
  }

  /** The leader is the one of five that the new member does not reach. */
  @Test
  void aLeaderThatHasNotHeardOfTheNewMachineDoesNotCountTheOld() throws Exception {
    try (Members members = new Members(root, "a", "b", "c", "d", "e")) {
      members.tuning = new LogTuning(Duration.ofMinutes(5), 1000, 1 << 20, 0);
      members.useRelays();
      members.startAll();
      members.commit(1);
      members.awaitAgreement();
      Members.Node a = members.leader();
      assertThat(a.name()).isEqualTo("a");
      assertThat(a.log().readBarrier().join()).isTrue();
      // Its first read begins rounds, after which the second opens lasting connections.
      Thread.sleep(250);
      assertThat(a.log().readBarrier().join()).isTrue();
      Thread.sleep(250);
      members.refuseNewConnections("a", "e");
      members.cut("e", "a");
      members.cut("a", "c");
      members.cut("a", "d");
      try (var _ = members.node("e").log()) {
        members.startAtTheSameAddress("e");
        members.awaitFloor("e");
        members.stop("e");

        assertThat(a.log().readBarrier().join()).isFalse();
        var outcome = a.log().append(a.ledger().leadingTerm, new byte[] {'x'});
        assertThatThrownBy(() -> outcome.get(1, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
        members.heal("a", "c");
        assertThat(outcome.get()).isEqualTo(AppendOutcome.DONE);
      }
    }
  }

  @Test
  void aReplacementThatOnlyASilentMemberKnowsOfTakesNoPart() throws Exception {
    try (Members members = new Members(root, "a", "b", "c", "d", "e")) {
      members.startAll();
      Member replacement = new Member("e", "127.0.0.1", TestPorts.reserve());
      members.stop("a");
      members.stop("e");
      new AddressBook(members.settings("a")).move(replacement);
      members.wipe("e");
      members.addresses.set(4, replacement);

      members.start("e");

      members.awaitGated("e", "b (it has missed this member's replacement");
      assertThat(members.node("e").log().status().role()).isEqualTo(LogStatus.Role.GATED);
    }
  }
}
