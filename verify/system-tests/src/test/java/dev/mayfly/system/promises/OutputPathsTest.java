package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Costs;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.sql.Sql;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is confirmed at an output path stays there, and stays its owner's. */
class OutputPathsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAppendThatIsOvertakenIsPlannedAgainOrRefused(boolean scannedLate) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      MayflyClient client = cluster.client();
      startLedger(cluster, cluster.folder());
      TaskGraph plannedEarly = append(9, scannedLate, client.catalog());
      AtomicInteger plans = new AtomicInteger();
      Submission.Planning overtaken =
          catalog -> {
            TaskGraph graph = append(2, scannedLate, catalog);
            if (plans.incrementAndGet() == 1) {
              run(
                  client,
                  Submission.compiled(
                      "b", List.of(), other -> append(1, scannedLate, other), "ledger"));
            }
            return graph;
          };

      run(client, Submission.compiled("a", List.of(), overtaken, "ledger"));

      assertThat(plans).hasValue(2);
      assertThatThrownBy(() -> run(client, Submission.of("c", null, plannedEarly, "ledger")))
          .hasMessageContaining("planned before the submit");
      assertThat(cluster.lines("ledger"))
          .filteredOn(line -> !line.equals("n"))
          .containsExactlyInAnyOrder("0", "1", "2");
    }
  }

  @Test
  void anOutputStaysItsOwnersAndARepeatSaysWhatBecameOfIt() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      Path ana = user(cluster, "ana");
      Path query = startLedger(cluster, ana);
      Command.run(cluster.folder(), "sql", query, "--output", "ledger", "--replace")
          .assertSucceeded();
      Command.run(ana, "sql", query, "--output", "ledger", "--replace").assertSucceeded();

      Command.run(user(cluster, "bo"), "prune", "ledger").assertFailedWith("belongs to ana");
      assertThat(cluster.keys("ledger/")).hasSize(3);
      assertThat(Command.run(ana, "prune", "ledger").assertSucceeded()).contains("2 old versions");

      Command repeat = Command.run(ana, "sql", query, "--output", "ledger", "--key", "first");
      assertThat(repeat.assertSucceeded()).contains("output: pruned");
      assertThat(repeat.err()).contains("this is a repeat", "has since been pruned");
      Command.run(ana, "sql", query, "--output", "s3://other/x").assertFailedWith("is a URL");
    }
  }

  @Test
  void listsGetsAndPrunesAFolderOfOutputs() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      Path ana = user(cluster, "ana");
      Path query = startLedger(cluster, ana);
      cluster.store().put("logs/1/bad.csv", "n\nseven\n".getBytes(UTF_8));
      for (String day : List.of("days/1", "days/1", "days/2")) {
        Command.run(ana, "sql", query, "--output", day, "--replace").assertSucceeded();
      }
      Command.run(cluster.folder(), "sql", query, "--output", "days/3").assertSucceeded();

      assertThat(Command.run(ana, "ls").assertSucceeded())
          .containsPattern("logs/ +1 +8 B")
          .containsPattern("days/1 +2 +2 +csv +1 +4 B +ana")
          .contains("seed.csv", "ledger")
          .doesNotContain("_mayfly");
      Command.run(ana, "ls", "day").assertFailedWith("no file, folder or output 'day'");

      Path all = folder.resolve("all");
      assertThat(Command.run(ana, "get", "days", all).assertSucceeded()).contains("3 rows");
      assertThat(all.resolve("part-00001-days_2.csv")).hasContent("n\n0\n");
      String oldest = cluster.keys("days/1/").getFirst();
      assertThat(Command.run(ana, "get", oldest, folder.resolve("old")).assertSucceeded())
          .contains("version 1 of days/1");

      Command prune = Command.run(ana, "prune", "days");
      assertThat(prune.status()).isOne();
      assertThat(prune.out()).contains("deleted 1 old version of 2 outputs");
      assertThat(prune.err()).contains("'days/3' belongs to");
      Command.run(ana, "get", oldest, folder.resolve("gone")).assertFailedWith("pruned");

      Files.writeString(query, Files.readString(query).replace("seed.csv", "logs"));
      Command bad = Command.run(ana, "sql", query, "--output", "never");
      assertThat(bad.err())
          .contains("logs/1/bad.csv", "'seven'")
          .doesNotContain("Exception", "\tat ");
    }
  }

  @Test
  void aQueryThatIsOvertakenKeepsAColumnThatWasAddedMeanwhile() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder);
        HttpProxy api = new HttpProxy()) {
      Path widen = startLedger(cluster, cluster.folder());
      Files.writeString(widen, Files.readString(widen).replace("SELECT n", "SELECT n, 7 AS added"));
      Path copy =
          Files.writeString(
              folder.resolve("copy.sql"),
              "CREATE EXTERNAL TABLE t LOCATION 'ledger'; SELECT * FROM t");
      Profile direct = cluster.nodes().profile();
      URI proxied = api.forwardTo(cluster.nodes().url(TestCluster.SCHEDULER));
      new Profile(List.of(proxied), direct.token(), direct.environment())
          .export(folder.resolve("slow"));
      // The command asks for the cluster's size after it has compiled, and before it plans.
      CountDownLatch widened = new CountDownLatch(1);
      Future<String> compiled = api.once("GET /v1/cluster.*", HttpProxy.holdUntil(widened));
      FutureTask<Command> slow =
          new FutureTask<>(
              () ->
                  Command.run(
                      folder.resolve("slow"), "sql", copy, "--output", "ledger", "--replace"));
      Thread.startVirtualThread(slow);

      compiled.get();
      Command.run(cluster.folder(), "sql", widen, "--output", "ledger", "--replace")
          .assertSucceeded();
      widened.countDown();

      assertThat(slow.get().assertSucceeded()).contains("manifest-0000000003");
      assertThat(cluster.lines("ledger")).containsExactly("n,added", "0,7");
    }
  }

  private Path user(TestCluster cluster, String name) throws IOException {
    Path own = folder.resolve(name);
    cluster.nodes().profile().withToken(cluster.nodes().addUser(name, false)).export(own);
    return own;
  }

  private Path startLedger(TestCluster cluster, Path profile) throws Exception {
    cluster.store().put("seed.csv", "n\n0\n".getBytes(UTF_8));
    Path query =
        Files.writeString(
            folder.resolve("seed.sql"),
            "CREATE EXTERNAL TABLE t (n INT) LOCATION 'seed.csv'; SELECT n FROM t");
    Command.run(profile, "sql", query, "--output", "ledger", "--key", "first").assertSucceeded();
    return query;
  }

  private static TaskGraph append(int row, boolean scannedLate, Catalog catalog)
      throws IOException {
    String query =
        """
        CREATE EXTERNAL TABLE ledger (n INT) LOCATION 'ledger';
        CREATE EXTERNAL TABLE seed (n INT) LOCATION 'seed.csv';
        SELECT l.n FROM ledger l LEFT JOIN seed s ON l.n = s.n UNION ALL SELECT %d FROM seed
        """
            .formatted(row);
    // A large join waits for its right side's size, so its left scan is planned by a task.
    Costs costs = scannedLate ? Costs.AS_IF_LARGE : Costs.CLOUD;
    TaskGraph graph =
        Planner.plan(
            new Output(Sql.compile(query), "csv", Map.of(), Tuning.AUTOMATIC), catalog, costs);
    assertThat(graph.stages().stream().noneMatch(stage -> stage.name().contains("scan ledger")))
        .isEqualTo(scannedLate);
    return graph;
  }

  private static void run(MayflyClient client, Submission submission) throws IOException {
    String job = client.submit(submission.replacing(true)).id();
    assertThat(client.await(job).state()).isEqualTo(JobState.SUCCEEDED);
  }
}
