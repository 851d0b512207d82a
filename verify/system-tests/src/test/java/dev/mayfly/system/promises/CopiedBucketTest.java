package dev.mayfly.system.promises;

import static dev.mayfly.system.fixture.TestCluster.SCHEDULER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.sql.Sql;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Folders;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restore by a tool that copies objects gives them other ETags, so their retries are refused
 * until they say what that means.
 */
class CopiedBucketTest {
  private static final String RERUN = "--on-change=rerun";

  @TempDir Path folder;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyJobCanBeKeptAndNoneRunsAgainUnasked(boolean logIsLostToo) throws Exception {
    put(1, "a.csv", 1);
    cluster.store().put("in/2/a.csv", "n\n2\n".getBytes(UTF_8));
    runTheNight();
    List<String> jobs = jobs();

    copyBucket();
    if (logIsLostToo) {
      loseLog();
    }
    mayfly("accept-loss").assertSucceeded();
    bill().assertFailedWith("another ETag", "--on-change keep");
    runTheNight();
    assertThat(jobs()).containsExactlyInAnyOrderElementsOf(jobs);
    assertThat(cluster.lines("latest")).containsExactly("n", "2");

    put(1, "a.csv", 7);
    latest(1, RERUN).assertFailedWith("another key has replaced");
    assertThat(cluster.lines("latest")).containsExactly("n", "2");
    bill().assertFailedWith("--on-change rerun --replace");
  }

  @Test
  void aProfileThatNamesAnotherCopyOfTheBucketIsRefused() throws Exception {
    put(1, "a.csv", 1);
    latest(1).assertSucceeded();
    Profile own = Profile.read(cluster.folder());
    Map<String, String> settings = new HashMap<>(own.environment());
    settings.put("MAYFLY_STORAGE_BUCKET", "former");
    Path stale = Files.createDirectory(folder.resolve("stale"));
    new Profile(own.schedulers(), own.token(), settings).write(stale);
    Command.run(stale, "create-bucket").assertSucceeded();
    ObjectStore former = cluster.store().bucket("former");
    for (String key : cluster.keys("")) {
      try {
        former.put(key, cluster.store().get(key));
      } catch (NoSuchObjectException swept) {
        // The leader has just deleted it.
      }
    }
    put(2, "a.csv", 2);
    latest(2).assertSucceeded();

    String cause = "not the bucket that the cluster uses";
    Command.run(stale, "put", folder.resolve("a.csv"), "in/3").assertFailedWith(cause);
    Command.run(stale, "get", "latest", folder.resolve("got")).assertFailedWith(cause);
    Command.run(stale, "rm", "latest").assertFailedWith(cause);
    Command.run(stale, "sql", sumOf("in/1")).assertFailedWith(cause);
    assertThat(former.list("in/3")).isEmpty();
    assertThat(cluster.lines("latest")).containsExactly("n", "2");
  }

  @Test
  void lateDataAndCorrectionsFromBeforeTheCopyAreNoticed() throws Exception {
    for (int day : List.of(1, 2)) {
      put(day, "a.csv", day);
      latest(day).assertSucceeded();
    }
    put(1, "b.csv", 10);
    put(2, "a.csv", 7);
    copyBucket();
    mayfly("accept-loss").assertSucceeded();

    latest(1).assertFailedWith("--on-change keep");
    latest(2).assertFailedWith("another ETag");
    latest(2, RERUN).assertSucceeded();
    assertThat(cluster.lines("latest")).containsExactly("n", "7");
  }

  @Test
  void anOldCopyHidesNoCorrectionAfterALossOfTheLog() throws Exception {
    put(1, "a.csv", 1);
    latest(1).assertSucceeded();
    copyBucket();
    mayfly("accept-loss").assertSucceeded();
    put(2, "a.csv", 2);
    latest(2).assertSucceeded();
    put(2, "a.csv", 7);
    loseLog();
    mayfly("accept-loss").assertSucceeded();

    latest(2, RERUN).assertSucceeded();
    assertThat(cluster.lines("latest")).containsExactly("n", "7");
  }

  @Test
  void aJobWithNoSourceIsRefusedUnlessItIsKept() throws Exception {
    for (int day : List.of(1, 2)) {
      put(day, "a.csv", day);
      withNoSource(day, OnChange.REFUSE);
    }
    copyBucket();
    mayfly("accept-loss").assertSucceeded();

    assertThatThrownBy(() -> withNoSource(1, OnChange.REFUSE))
        .hasMessageContaining("--on-change keep");
    withNoSource(1, OnChange.KEEP);
    assertThat(cluster.lines("latest")).containsExactly("n", "2");
  }

  private void withNoSource(int day, OnChange choice) throws Exception {
    Submission.Planning planning =
        catalog -> Planner.plan(new Output(Sql.compile(sumOf("in/" + day)), "csv"), catalog);
    Submission job = Submission.of("day", null, planning, "latest").replacing(true);
    String id = cluster.submit(job.withKey("latest/" + day).retrying(true).onChange(choice)).id();
    assertThat(cluster.client().await(id).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDayIsKnownByTheFoldersThatItsFilterReads(boolean ofOutputs) throws Exception {
    for (int day : List.of(1, 2)) {
      storeFolder(ofOutputs, day, day);
      filtered(day).assertSucceeded();
    }
    filtered(1).assertSucceeded();
    storeFolder(ofOutputs, 1, 7);
    filtered(2).assertSucceeded();
    filtered(1).assertFailedWith("--on-change rerun");
    assertThat(cluster.keys("by-day/")).hasSize(2);
  }

  private void storeFolder(boolean asOutput, int day, int number) throws Exception {
    String path = "days/day=" + day;
    if (asOutput) {
      mayfly("sql", "SELECT " + number + " AS n", "--output=" + path, "--replace")
          .assertSucceeded();
    } else {
      cluster.client().put(Files.writeString(folder.resolve("a.csv"), "n\n" + number + "\n"), path);
    }
  }

  private Command filtered(int day) throws Exception {
    String query =
        "CREATE EXTERNAL TABLE t (n BIGINT, day BIGINT) LOCATION 'days'; SELECT n FROM t WHERE day"
            + " = "
            + day;
    return mayfly(
        "sql", query, "--output=by-day/" + day, "--replace", "--retry", "--key=latest/" + day);
  }

  @Test
  void aLossWithoutACopyHidesNoChange() throws Exception {
    put(1, "a.csv", 1);
    latest(1).assertSucceeded();
    put(1, "a.csv", 7);
    loseLog();
    mayfly("accept-loss").assertSucceeded();

    latest(1, RERUN).assertSucceeded();
    assertThat(cluster.lines("latest")).containsExactly("n", "7");
  }

  @Test
  void theJobsOfDoctorAreNotTakenForLost() throws Exception {
    mayfly("doctor").assertSucceeded();
    copyBucket();
    List<String> manifests = manifests();
    mayfly("accept-loss").assertSucceeded();

    assertThat(cluster.client().api().jobs())
        .extracting(JobStatus::state)
        .containsOnly(JobState.SUCCEEDED);
    assertThat(manifests()).isEqualTo(manifests);
  }

  @Test
  void anAcceptanceMayOutlastTheWaitForALeader() throws Exception {
    WaitLimits limits = new WaitLimits(Duration.ofSeconds(25), Duration.ZERO);
    List<String> notices = new ArrayList<>();
    try (HttpProxy storage = new HttpProxy();
        MayflyClient admin =
            MayflyClient.connect(cluster.nodes().profile(), limits, notices::add)) {
      storage.interceptStorage(cluster);
      put(1, "a.csv", 1);
      latest(1).assertSucceeded();
      loseLog();
      mayfly("jobs").assertFailedWith("log is older");
      long began = System.nanoTime();
      long slowUntil = began + limits.outage().plusSeconds(5).toNanos();
      storage.follow(
          _ -> {
            Thread.sleep(System.nanoTime() - slowUntil < 0 ? 2500 : 0);
            return HttpProxy.Fate.PASS;
          });

      admin.api().acceptLoss();

      assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(limits.outage());
      assertThat(notices).anyMatch(notice -> notice.contains("still being accepted"));
      assertThat(jobs()).hasSize(1);
    }
  }

  /** Reads a file by its name, an output, and folders that two tools have stored. */
  private void runTheNight() throws Exception {
    String keep = "--on-change=keep";
    sum("in/1/a.csv", "bill", "--key=bill", keep).assertSucceeded();
    sum("bill", "report", "--key=report").assertSucceeded();
    latest(1, keep).assertSucceeded();
    latest(2, keep).assertSucceeded();
  }

  private Command latest(int day, String option) throws Exception {
    return sum("in/" + day, "latest", "--replace", "--key=latest/" + day, option);
  }

  private Command bill() throws Exception {
    return sum("in/1/a.csv", "bill", "--key=bill");
  }

  private Command latest(int day) throws Exception {
    return sum("in/" + day, "latest", "--replace", "--key=latest/" + day);
  }

  private Command sum(String from, String to, String... options) throws Exception {
    List<String> arguments =
        new ArrayList<>(List.of("sql", sumOf(from), "--output=" + to, "--retry"));
    arguments.addAll(List.of(options));
    return mayfly(arguments.toArray());
  }

  private static String sumOf(String location) {
    return "CREATE EXTERNAL TABLE t (n BIGINT) LOCATION '%s'; SELECT sum(n) AS n FROM t"
        .formatted(location);
  }

  private void put(int day, String name, int number) throws IOException {
    cluster
        .client()
        .put(Files.writeString(folder.resolve(name), "n\n" + number + "\n"), "in/" + day);
  }

  private List<String> jobs() throws IOException {
    return cluster.client().api().jobs().stream().map(JobStatus::id).toList();
  }

  private List<String> manifests() throws IOException {
    return cluster.keys("").stream().filter(key -> key.contains("/manifest-")).toList();
  }

  private void copyBucket() throws Exception {
    cluster.client().api().markBucket();
    cluster.nodes().kill(SCHEDULER);
    // Times that are less than a second apart count as the same.
    Thread.sleep(Duration.ofMillis(1100));
    for (String key : cluster.keys("")) {
      byte[] bytes = cluster.store().get(key);
      cluster.store().delete(List.of(key));
      cluster.store().put(key, bytes);
    }
    cluster.nodes().start(SCHEDULER);
    cluster.nodes().leader();
  }

  private void loseLog() throws IOException {
    cluster.nodes().kill(SCHEDULER);
    Folders.delete(cluster.nodes().folder(SCHEDULER));
    cluster.nodes().start(SCHEDULER);
    cluster.nodes().leader();
  }

  private Command mayfly(Object... arguments) throws Exception {
    return Command.run(cluster.folder(), arguments);
  }
}
