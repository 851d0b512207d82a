package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.testports.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class GrowthTest {
  private static final List<String> THREE = List.of("a", "b", "c");

  @TempDir Path root;
  private Members members;

  @BeforeEach
  void startThree() throws IOException {
    members = new Members(root, "a", "b", "c", "d", "e");
    members.tuning = Members.PATIENT;
    for (String name : THREE) {
      members.startAmongThree(name);
    }
    members.commit(10);
    members.awaitAgreement();
  }

  @AfterEach
  void stop() {
    members.close();
  }

  /** With the larger entries, the new members begin from a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {20, 40_000})
  void threeGoOnUntilAllFiveAreReadyAndThenOutliveTwoOfTheFirst(int entryBytes) throws IOException {
    members.start("d");
    members.awaitGated("d", "its members are [a, b, c]");
    members.stop("d");
    for (String name : THREE) {
      members.stop(name);
      members.start(name);
      members.awaitAgreement();
      members.commit(10, entryBytes);
    }
    members.start("d");
    ReplicatedLog a = members.node("a").log();
    Members.await(
        "A to wait for E", () -> String.valueOf(a.status().growthWaitsFor()).startsWith("e ("));
    members.commit(10);
    assertThat(a.status().members()).hasSize(3);

    members.start("e");
    awaitGrown();
    members.stop("a");
    members.stop("b");
    members.commit(10);
    members.awaitAgreement();
  }

  @Test
  void aDiskFromBeforeNeverRunsAsOneOfThree() throws Exception {
    members.stopAll();
    members.backUp("a");
    members.backUp("b");
    members.startAll();
    awaitGrown();
    members.commit(10);
    members.awaitAgreement();
    members.stopAll();
    assertThatThrownBy(() -> members.startAmongThree("a"))
        .hasMessageContaining("belongs to a of [a, b, c, d, e]");

    members.start("c");
    for (String name : List.of("a", "b")) {
      members.rollBack(name);
      members.startAmongThree(name);
    }
    members.awaitGated("a", "c (its members are [a, b, c, d, e]");

    members.stopAll();
    members.startAll();
    awaitGrown();
  }

  /** A stopped just after it had noted the five, and before its segments listed them. */
  @Test
  void theOthersFollowOneThatHasGoneAheadAndThenNeedAllFourAnswers() throws Exception {
    members.stopAll();
    StoredMembers.store(members.settings("a"));
    for (String name : List.of("a", "b", "c", "d")) {
      members.start(name);
    }
    THREE.forEach(name -> members.awaitGated(name, "waiting to hear from e"));

    members.start("e");
    awaitGrown();
  }

  private void awaitGrown() {
    for (String name : THREE) {
      Members.await(
          name + " to grow", () -> members.node(name).log().status().members().size() == 5);
    }
    members.awaitAgreement();
  }

  @Test
  void aMemberThatDiesAsTheOthersGrowCanBeReplaced() throws IOException {
    members.stopAll();
    for (String name : List.of("a", "b")) {
      StoredMembers.store(members.settings(name));
    }
    for (String name : List.of("a", "b", "d", "e")) {
      members.start(name);
    }
    members.awaitGated("a", "waiting to hear from c");

    members.addresses.set(2, new Member("c", "127.0.0.1", TestPorts.reserve()));
    members.node("a").log().replaceMember(members.addresses.get(2)).join();
    members.wipe("c");
    members.start("c");

    members.commit(1);
    members.awaitAgreement();
  }
}
