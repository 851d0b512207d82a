package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.testports.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class OperatorTest {
  @TempDir Path root;

  @Test
  void anOverrideLetsTwoMembersRunWithoutTheThird() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      members.commit(100, 20_000);
      members.awaitAgreement();
      members.stopAll();
      List<Members.Node> started = List.of(members.start("a"), members.start("b"));
      members.assertNobodyLeads();
      assertThat(members.node("b").log().status().role()).isEqualTo(LogStatus.Role.GATED);
      assertThat(members.node("b").log().status().gatedBecause())
          .startsWith("waiting to hear from c");

      started.forEach(node -> node.log().overrideWait().join());
      members.commit(1);
      members.awaitAgreement();
    }
  }

  @Test
  void anEmptyFolderGetsNoOverrideButJoinsOnceTheThirdIsReplaced() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      members.commit(100, 20_000);
      members.awaitAgreement();
      members.stopAll();
      members.wipe("a");
      members.start("a");
      members.start("b");
      members.awaitGated("a", "waiting to hear from c");

      assertThatThrownBy(members.node("a").log().overrideWait()::join)
          .hasMessageContaining("its log is empty");

      Member replacement = new Member("c", "127.0.0.1", TestPorts.reserve());
      members.node("b").log().replaceMember(replacement).join();
      members.wipe("c");
      members.addresses.set(2, replacement);
      members.start("c");
      members.commit(1);
      members.awaitAgreement();
    }
  }

  @Test
  void anAddressThatCouldNotBeReadBackIsRefused() {
    for (String host : List.of(" 127.0.0.1", "a b", "a\n", "a\u2028")) {
      assertThatThrownBy(() -> new Member("c", host, 1)).hasMessageContaining("no valid address");
    }
  }

  @Test
  void aMemberIsReplacedAtANewAddressAndTheOldOneIsKeptOut() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      members.commit(10);
      members.awaitAgreement();
      List<LogSettings> before = Stream.of("a", "b", "c").map(members::settings).toList();
      members.stop("c");
      Member replacement = new Member("c", "127.0.0.1", TestPorts.reserve());
      members.node("a").log().replaceMember(replacement).join();
      assertThatThrownBy(
              members.node("a").log().replaceMember(new Member("d", "127.0.0.1", 1))::join)
          .hasMessageContaining("d is not among the other members");

      // The two that stay remember the move, though their settings still name the old address.
      members.stopAll();
      members.start(before.get(0));
      members.start(before.get(1));
      assertKeptOut(members, before.get(2));

      members.wipe("c");
      members.addresses.set(2, replacement);
      members.start("c");
      members.commit(10);
      members.awaitAgreement();

      // They also remember it once their settings name the new address.
      members.stopAll();
      members.start("a");
      members.start("b");
      assertKeptOut(members, before.get(2));

      // One that loses its disk learns of the move from the other.
      members.start("c");
      for (String name : List.of("a", "b")) {
        members.awaitAgreement();
        members.stop(name);
        members.wipe(name);
        members.start(name);
      }
      members.awaitAgreement();
      members.stop("c");
      assertKeptOut(members, before.get(2));
    }
  }

  @Test
  void anOldDiskLearnsThatAMemberHasMovedBack() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      members.commit(10);
      members.awaitAgreement();
      members.stop("c");
      members
          .node("b")
          .log()
          .replaceMember(new Member("c", "127.0.0.1", TestPorts.reserve()))
          .join();
      Path moves = members.settings("a").dir().resolve("moved-members.v1");
      byte[] between = Files.readAllBytes(moves);
      members.node("b").log().replaceMember(members.addresses.get(2)).join();
      members.start("c");
      members.awaitAgreement();

      members.stop("a");
      Files.write(moves, between);
      members.start("a");

      members.commit(1);
      members.awaitAgreement();
    }
  }

  private static void assertKeptOut(Members members, LogSettings replaced) throws IOException {
    ReplicatedLog old = members.start(replaced).log();
    Members.await(
        "a refusal",
        () -> String.valueOf(old.status().gatedBecause()).contains("has been replaced"));
    members.stop(replaced.name());
  }
}
