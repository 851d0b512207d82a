package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.Minio;
import dev.mayfly.cluster.Role;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.sql.Sql;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
  void listsGetsAndPrunesASharedFolderOfOutputs() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.option(Role.SCHEDULER, "shared-folders", "days"))) {
      Path ana = user(cluster, "ana");
      Path query = startLedger(cluster, ana);
      cluster.store().put("logs/1/bad.csv", "n\nseven\n".getBytes(UTF_8));
      for (String day : List.of("days/1", "days/1", "days/2")) {
        Command.run(ana, "sql", query, "--output", day, "--replace").assertSucceeded();
      }
      Command.run(user(cluster, "bo"), "sql", query, "--output", "days/3").assertSucceeded();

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
  void anOutputThatLosesItsOnlyManifestFailsItsFolderUntilItIsRemoved() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      MayflyClient client = cluster.client();
      Path query = startLedger(cluster, cluster.folder());
      for (String day : List.of("bill/1", "bill/2", "bill/3", "bill/3")) {
        Command.run(cluster.folder(), "sql", query, "--output", day, "--replace").assertSucceeded();
      }
      cluster.store().delete(List.of(client.newest("bill/2").key().toString()));

      for (String location : List.of("bill", "bill/*/manifest-*", "{bill/,ledger}")) {
        assertThatThrownBy(() -> client.catalog().resolve(location))
            .hasMessageContaining("lost version 1 of 'bill/2'");
      }
      assertThatThrownBy(() -> client.select("bill")).hasMessageContaining("'bill/2'");
      assertThat(client.catalog().resolve("bill/[13]/manifest-*")).isNotEmpty();

      cluster.store().delete(List.of(client.newest("bill/3").key().toString()));
      Command.run(cluster.folder(), "rm", "bill/2").assertSucceeded();
      Command.run(cluster.folder(), "rm", "bill/3").assertSucceeded();
      assertThat(client.select("bill")).extracting(Manifest::path).containsExactly("bill/1");
      assertThat(client.catalog().resolve("bill")).isNotEmpty();
    }
  }

  @Test
  void onlyItsOwnerAddsToAFolderOrRemovesFromIt() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      Path ana = user(cluster, "ana");
      Path bo = user(cluster, "bo");
      Path query = startLedger(cluster, ana);
      for (String day : List.of("bill/day=1", "bill/day=1", "bill/day=2")) {
        Command.run(ana, "sql", query, "--output", day, "--replace").assertSucceeded();
      }
      Command.run(bo, "sql", query, "--output", "bill/x/sample").assertFailedWith("belongs to ana");
      Command.run(bo, "rm", "bill/day=1").assertFailedWith("belongs to ana");
      Command.run(ana, "rm", "bill").assertFailedWith("--recursive");
      Manifest old = cluster.client().newest("bill/day=1");

      assertThat(Command.run(ana, "rm", "bill/day=1").assertSucceeded()).contains("2 versions");
      assertThat(cluster.store().head(old.files().getFirst().key())).isEmpty();
      // As a deposed leader might, long after.
      new Manifests(cluster.store()).write(old);
      assertThat(cluster.client().catalog().resolve("bill"))
          .extracting(InputFile::folder)
          .containsExactly("bill/day=2");
      assertThat(Command.run(ana, "ls").assertSucceeded()).doesNotContain("day=1");
      Command.run(ana, "get", "bill/day=1", folder.resolve("got"))
          .assertFailedWith("nothing is published");

      Command.run(cluster.folder(), "rm", "-r", "bill").assertSucceeded();
      assertThat(Command.run(ana, "rm", "-r", "bill").assertSucceeded()).contains("0 outputs");
      assertThat(cluster.keys("bill/")).hasSize(2).allMatch(key -> key.contains("-removed-"));
      assertThat(Command.run(bo, "sql", query, "--output", "bill/day=1").assertSucceeded())
          .contains("manifest-0000000004");
    }
  }

  @Test
  void aPathThatTheStoreCannotHoldIsRefusedAtOnce() throws Exception {
    assumeTrue(Minio.find(Installation.find()).isPresent() || Boolean.getBoolean("mayfly.ci"));
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.storageNodes(4))) {
      Counting counting = Counting.of(folder, 1);
      for (String path : List.of("reports/" + "日".repeat(90), "reports/ .. ")) {
        assertThatThrownBy(() -> cluster.submit(counting.submission(path)))
            .hasMessageContaining("storage can't hold");
      }
      assertThat(cluster.client().api().jobs()).isEmpty();

      cluster.submit(counting.submission("reports/" + "日".repeat(80))).awaitExact(counting);
    }
  }

  @Test
  void aRetriedTaskSeesLateDataAndAppendsOnce() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3))) {
      startLedger(cluster, cluster.folder());
      String tables = "CREATE EXTERNAL TABLE t (n INT) LOCATION 'in';";
      Path sum = Files.writeString(folder.resolve("sum.sql"), tables + "SELECT sum(n) AS n FROM t");
      Callable<Command> task =
          () ->
              Command.run(
                  cluster.folder(),
                  "sql",
                  sum,
                  "--output=sum",
                  "--replace",
                  "--key=k",
                  "--retry",
                  "--on-change=rerun");
      cluster.store().put("in/a.csv", "n\nseven\n".getBytes(UTF_8));
      task.call().assertFailedWith("'seven'");
      cluster.store().put("in/a.csv", "n\n7\n".getBytes(UTF_8));
      task.call().assertSucceeded();
      assertThat(task.call().err()).contains("this is a repeat");
      cluster.store().put("in/late.csv", "n\n1\n".getBytes(UTF_8));
      assertThat(task.call().assertSucceeded()).contains("manifest-0000000002");
      assertThat(cluster.lines("sum")).containsExactly("n", "8");

      Submission append =
          Submission.compiled("a", List.of("a"), catalog -> append(5, false, catalog), "ledger")
              .withKey("append")
              .retrying(true);
      List<Future<?>> tries = new ArrayList<>();
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int i = 0; i < 4; i++) {
          tries.add(threads.submit(() -> run(cluster.client(), append)));
        }
        Eventually.until("a try is accepted", () -> cluster.client().api().jobs().size() > 4);
        cluster.nodes().kill(cluster.nodes().leader());
      }
      for (Future<?> each : tries) {
        each.get();
      }
      run(cluster.client(), append);
      assertThat(cluster.lines("ledger"))
          .filteredOn(line -> !line.equals("n"))
          .containsExactlyInAnyOrder("0", "5");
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

  private static String run(MayflyClient client, Submission submission) throws IOException {
    String job = client.submit(submission.replacing(true)).id();
    assertThat(client.await(job).state()).isEqualTo(JobState.SUCCEEDED);
    return job;
  }
}
