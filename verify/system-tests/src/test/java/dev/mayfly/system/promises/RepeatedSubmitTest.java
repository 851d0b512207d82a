package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** However often a submit is sent, it makes one job. */
@Execution(ExecutionMode.CONCURRENT)
class RepeatedSubmitTest {
  private static final int AT_ONCE = 20;

  @TempDir Path folder;

  @Test
  void oneKeyAtOnceAcrossAFailoverAndAfterSuccess() throws Exception {
    Counting counting = Counting.of(folder, 2).holdingFrom(0);
    Submission submission = counting.submission("out").withKey("tonight");
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3));
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      String leader = cluster.nodes().leader();
      Callable<String> submit = () -> cluster.client().submit(submission).id();
      List<Future<String>> ids = new ArrayList<>();

      Collections.nCopies(AT_ONCE, submit).forEach(each -> ids.add(clients.submit(each)));
      Eventually.until("a reservation is in the log", () -> !cluster.audit().entries().isEmpty());
      cluster.nodes().kill(leader);
      ids.addAll(clients.invokeAll(Collections.nCopies(AT_ONCE, submit)));
      counting.release();
      RunningJob job = new RunningJob(cluster, ids.getFirst().get());
      job.awaitExact(counting);
      ids.addAll(clients.invokeAll(Collections.nCopies(AT_ONCE, submit)));

      assertThat(ids).extracting(Future::get).containsOnly(job.id());
      assertThat(cluster.client().api().jobs()).hasSize(1);
      assertThat(cluster.keys("out/")).hasSize(1);
      assertThat(cluster.nodes().leader()).isNotEqualTo(leader);
    }
  }

  @Test
  void theRepliesToAReservationAndToAPlanAreLost() throws Exception {
    Counting counting = Counting.of(folder, 2);
    Set<String> lost = ConcurrentHashMap.newKeySet();
    try (TestCluster cluster = TestCluster.start(folder);
        HttpProxy api = new HttpProxy()) {
      api.follow(
          request ->
              !request.startsWith("GET") && lost.add(request)
                  ? HttpProxy.Fate.LOSE_REPLY
                  : HttpProxy.Fate.PASS);
      Profile direct = cluster.nodes().profile();
      URI proxied = api.forwardTo(cluster.nodes().url(TestCluster.SCHEDULER));

      try (MayflyClient client =
          MayflyClient.connect(
              new Profile(List.of(proxied), direct.token(), direct.environment()))) {
        new RunningJob(cluster, client.submit(counting.submission("out")).id())
            .awaitExact(counting);
      }

      assertThat(lost).hasSize(2);
      assertThat(cluster.client().api().jobs()).hasSize(1);
    }
  }
}
