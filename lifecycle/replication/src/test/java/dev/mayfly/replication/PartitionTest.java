package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PartitionTest {
  @TempDir Path root;

  /** As after a pause: it has not noticed anything, and its commit index has not moved. */
  @Test
  void aDeposedLeaderThatDoesNotKnowItFailsReadsAndCommitsNothing() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.useRelays();
      members.startAll();
      members.commit(5);
      members.awaitAgreement();
      members.stopAll();
      // With the only full log, a wins; with this timeout, it does not step down by itself.
      members.wipe("b");
      members.wipe("c");
      members.start("b");
      members.start("c");
      members.tuning = new LogTuning(Duration.ofMinutes(5), 1000, 1 << 20, 0);
      Members.Node old = members.start("a");
      members.awaitAgreement();
      long term = old.ledger().leadingTerm;
      assertThat(old.log().readBarrier().join()).isTrue();

      members.isolate("a");
      CompletableFuture<AppendOutcome> late = old.log().append(term, new byte[] {'x'});
      Members.await("another leader", () -> !members.leader().name().equals("a"));
      members.commit(5);
      assertThat(old.log().readBarrier().join()).isFalse();
      assertThat(old.ledger().leadingTerm).isEqualTo(term);

      members.heal();
      assertThat(late.join()).isEqualTo(AppendOutcome.UNKNOWN);
      members.awaitAgreement();
      assertThat(old.ledger().leadingTerm).isZero();
    }
  }

  /** Replay a failure with {@code -Dseed}, and search for one with {@code -Drounds}. */
  @Test
  void eachTermAppliesAPrefixOfItsAppendsUnderRandomFaults() throws Exception {
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed);
    try (Members members = new Members(root, "a", "b", "c")) {
      members.useRelays();
      members.startAll();
      Map<Long, List<CompletableFuture<AppendOutcome>>> terms = new TreeMap<>();
      for (int round = 0; round < Integer.getInteger("rounds", 4); round++) {
        Members.Node leader = members.leader();
        String victim = round % 2 == 0 ? leader.name() : members.followers().get(random.nextInt(2));
        long term = leader.ledger().leadingTerm;
        List<CompletableFuture<AppendOutcome>> outcomes =
            terms.computeIfAbsent(term, _ -> new ArrayList<>());
        Thread writer = Thread.startVirtualThread(() -> write(leader.log(), term, outcomes));
        Thread.sleep(random.nextInt(300));
        strike(members, victim, random.nextInt(3));
        writer.join();
        members.heal();
        outcomes.forEach(CompletableFuture::join);
        Members.await(
            "everyone to catch up",
            () ->
                Stream.of("a", "b", "c")
                    .allMatch(name -> members.node(name).log().status().gatedBecause() == null));
      }
      Members.await("a settled leader", () -> members.leader().log().readBarrier().join());
      assertThat(terms).as("terms with seed " + seed).hasSizeGreaterThan(1);
      members.acknowledged.addAll(members.leader().ledger().entries());
      members.awaitAgreement();
      assertPrefixes(terms, members.acknowledged);
    }
  }

  private static void write(
      ReplicatedLog log, long term, List<CompletableFuture<AppendOutcome>> outcomes) {
    for (int i = 0; i < 1000; i++) {
      byte[] text = (term + "/" + outcomes.size()).getBytes(StandardCharsets.UTF_8);
      outcomes.add(log.append(term, Arrays.copyOf(text, 1000)));
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }

  private static void strike(Members members, String victim, int kind) throws Exception {
    if (kind == 0) {
      members.isolate(victim);
      Thread.sleep(members.tuning.electionTimeout().multipliedBy(5));
      return;
    }
    members.stop(victim);
    if (kind == 1) {
      members.wipe(victim);
    }
    members.start(victim);
  }

  private static void assertPrefixes(
      Map<Long, List<CompletableFuture<AppendOutcome>>> terms, List<String> applied) {
    List<String> expected = new ArrayList<>();
    terms.forEach(
        (term, outcomes) -> {
          long count = applied.stream().filter(entry -> entry.startsWith(term + "/")).count();
          for (int i = 0; i < outcomes.size(); i++) {
            assertThat(outcomes.get(i).join())
                .as("append %d of term %d, of which %d were applied", i, term, count)
                .isNotEqualTo(i < count ? AppendOutcome.NOT_LEADER : AppendOutcome.DONE);
            if (i < count) {
              expected.add(term + "/" + i);
            }
          }
        });
    assertThat(applied).isEqualTo(expected);
  }
}
