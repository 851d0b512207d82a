package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.testports.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FiveMembersTest {
  @TempDir Path root;

  private Members five() throws IOException {
    Members members = new Members(root, "a", "b", "c", "d", "e");
    members.tuning = Members.PATIENT;
    return members;
  }

  @Test
  void withOneDeadAnotherIsLostAndComesBackOnAnOldDiskAndThenAnEmptyOne() throws IOException {
    try (Members members = five()) {
      members.startAll();
      members.commit(10);
      members.stop(members.leader().name());
      members.commit(10);
      members.awaitAgreement();
      String second = members.leader().name();
      members.backUp(second);
      members.commit(30, 20_000);
      members.stop(second);
      members.commit(10);
      assertThat(members.leader().log().readBarrier().join()).isTrue();

      members.rollBack(second);
      members.start(second);
      members.awaitAgreement();
      String third = members.leader().name();
      members.stop(third);
      members.wipe(third);
      members.start(third);
      members.awaitAgreement();
    }
  }

  @Test
  void twoThatLostTheirDisksDoNotStandInForTheOnlyOneWithAnEntry() throws Exception {
    try (Members members = five()) {
      members.useRelays();
      members.startAll();
      String leader = members.leader().name();
      List<String> followers = members.followers();
      followers.subList(2, 4).forEach(name -> members.cut(leader, name));
      members.commit(10);
      members.isolate(followers.get(0));
      members.isolate(followers.get(1));
      for (String name : followers.subList(0, 2)) {
        members.stop(name);
        members.wipe(name);
      }
      members.stop(leader);
      members.heal();
      members.start(followers.get(0));
      members.start(followers.get(1));
      for (String name : followers.subList(0, 2)) {
        Members.await(
            name + " to lack only the leader's answer",
            () ->
                String.valueOf(members.node(name).log().status().gatedBecause())
                    .matches("waiting to hear from " + leader + " \\([^(]*"));
      }

      members.start(leader);
      members.awaitAgreement();
    }
  }

  @Test
  void oneFollowerConfirmsNoRead() throws IOException {
    try (Members members = five()) {
      members.tuning = new LogTuning(Duration.ofMinutes(5), 1000, 1 << 20, 0);
      members.useRelays();
      members.startAll();
      members.followers().subList(0, 3).forEach(members::isolate);
      assertThat(members.leader().log().readBarrier().join()).isFalse();
    }
  }

  @Test
  void anOverrideNeedsThreeMembersAndIsNotKeptForLater() throws Exception {
    try (Members members = five()) {
      members.startAll();
      members.stopAll();
      for (Members.Node node : List.of(members.start("a"), members.start("b"))) {
        assertThatThrownBy(node.log().overrideWait()::join).hasMessageContaining("no majority");
      }
      members.start("c").log().overrideWait().join();
      members.awaitGated("a", "waiting to hear from d");
      members.node("a").log().overrideWait().join();
      members.node("b").log().overrideWait().join();
      members.commit(1);
      members.awaitAgreement();
    }
  }

  @Test
  void twoOfAnotherHistoryGiveItUp() throws IOException {
    try (Members members = five()) {
      members.startAll();
      members.commit(20);
      members.awaitAgreement();
      members.stopAll();
      for (String name : List.of("a", "b", "c", "d", "e")) {
        members.backUp(name);
        members.wipe(name);
      }
      members.acknowledged.clear();
      members.label = "second";
      members.startAll();
      members.commit(5);
      members.awaitAgreement();
      members.stopAll();
      members.rollBack("a");
      members.rollBack("b");

      members.startAll();
      assertThat(members.files("a", "abandoned-")).hasSize(1);
    }
  }

  @Test
  void twoAreReplacedAndWhoeverMissedThatIsRefused() throws IOException {
    try (Members members = five()) {
      members.startAll();
      members.commit(10);
      members.awaitAgreement();
      LogSettings missed = members.settings("e");
      members.stop("d");
      members.stop("e");
      members.addresses.set(3, new Member("d", "127.0.0.1", TestPorts.reserve()));
      members.addresses.set(4, new Member("e", "127.0.0.1", TestPorts.reserve()));
      ReplicatedLog a = members.node("a").log();

      assertThatThrownBy(a.replaceMember(members.addresses.get(3))::join)
          .hasMessageContaining("e has not");
      try (var link = new PeerLink("b", new AddressBook(missed), new Handshake(missed), () -> {})) {
        assertThatThrownBy(() -> link.call(PeerCall.REPORT, new byte[0], PeerLink.SLOW))
            .hasMessageContaining("repeat that replacement");
      }
      members.start("d");
      members.awaitAgreement();
      a.replaceMember(members.addresses.get(4)).join();
      members.start("e");
      members.awaitAgreement();
    }
  }
}
