package dev.mayfly.system.promises;

import static dev.mayfly.system.fixture.TestCluster.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.SplitSchedulers;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionedSchedulersTest {
  @TempDir Path folder;

  @Test
  void aLeaderThatIsCutOffFromItsPeersGivesNoStaleStatusAndTheJobEndsExactly() throws Exception {
    Counting counting = Counting.of(folder, 2).holdingFrom(0);
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3));
        SplitSchedulers links = new SplitSchedulers()) {
      links.takeOver(cluster);
      leaderAfter(cluster, 0);
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(2);
      MemberStatus old = leaderAfter(cluster, 0);

      links.isolate(old.name());
      assertThat(leaderAfter(cluster, old.term()).name()).isNotEqualTo(old.name());
      counting.release();
      job.awaitExact(counting);
      var stale = TestCluster.send(cluster.request(old.name(), "/v1/jobs/" + job.id()));
      assertThat(stale.statusCode()).as("a stale status").isIn(307, 503);
      long applied = leaderAfter(cluster, old.term()).appliedIndex();
      assertThat(cluster.member(old.name()).appliedIndex()).as("it is cut off").isLessThan(applied);

      links.heal();
      Eventually.until("it catches up", () -> cluster.member(old.name()).appliedIndex() >= applied);
      job.awaitExact(counting);
    }
  }

  private static MemberStatus leaderAfter(TestCluster cluster, long term) throws Exception {
    return Eventually.until(
            "a member leads",
            () -> {
              List<MemberStatus> members = new ArrayList<>();
              for (String name : MEMBERS) {
                members.add(cluster.member(name));
              }
              return members.stream().filter(each -> each.leader() && each.term() > term).findAny();
            },
            Optional::isPresent)
        .orElseThrow();
  }
}
