package dev.mayfly.system.lifecycle;

import static dev.mayfly.api.dataflow.Measure.count;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.AppendingTask;
import dev.mayfly.system.jobs.ProcessSettingsTask;
import dev.mayfly.system.jobs.UntidyTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job's result does not depend on what its worker ran before. */
class IsolationTest {
  @TempDir Path folder;

  @Test
  void jobsShareAProcessOnlyUntilOneRunsItsOwnCode() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.workers(1))) {
      cluster.store().put("in/n.csv", "n\n1\n2\n".getBytes(UTF_8));
      Output rows =
          Dataflow.read("in/", Schema.parse("n BIGINT")).aggregate(count().as("n")).write("csv");
      TaskGraph builtIn = Planner.plan(rows, cluster.client().catalog());
      for (String output : List.of("a", "b")) {
        assertThat(run(cluster, Submission.of("count", TestJar.path(), builtIn, output)))
            .containsExactly("n", "2");
      }
      List<String> first = run(cluster, untidy("c", true));
      assertThat(cluster.platform().meter().coldStarts()).isOne();

      List<String> second = run(cluster, untidy("d", true));

      assertThat(second.getFirst()).isEqualTo(first.getFirst()).startsWith("runs=0");
      for (String pid : List.of(first.get(1), first.get(2), second.get(1), second.get(2))) {
        Eventually.until("process " + pid + " ends", () -> isRunning(pid), running -> !running);
      }
    }
  }

  @Test
  void aSandboxThatAnotherJobWaitsForStartsAFreshJvmUnlessAChildWouldSurvive() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.workers(1))) {
      cluster.nodes().stop("host-1");
      List<Submission> jobs =
          List.of(untidy("a", false), untidy("b", true), untidy("c", false), untidy("d", false));
      List<String> ids = new ArrayList<>();
      for (Submission job : jobs) {
        ids.add(cluster.submit(job).id());
      }
      Counting last = Counting.of(folder, 1).holdingFrom(0);
      cluster.submit(last);
      cluster.nodes().start("host-1");
      last.awaitHeld(1);
      List<List<String>> found = new ArrayList<>();
      for (int job = 0; job < jobs.size(); job++) {
        cluster.client().await(ids.get(job));
        found.add(cluster.lines(jobs.get(job).output()));
      }

      assertThat(found).extracting(List::getFirst).containsOnly(found.getFirst().getFirst());
      String before = found.getFirst().get(1);
      String after = Long.toString(last.pid(0));
      assertThat(found)
          .extracting(lines -> lines.get(1))
          .containsExactly(before, before, after, after);
      assertThat(after).isNotEqualTo(before);
      Eventually.until("the child ends", () -> !isRunning(found.get(1).get(2)));

      cluster.signalWorker(last.pid(0), "STOP");
      cluster.nodes().kill("host-1");
      Eventually.until("a restarted worker dies with its host", () -> !isRunning(after));
    }
  }

  @Test
  void aUmaskOrALimitThatAJobHasSetDoesNotReachTheJobThatWaits() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.workers(1))) {
      cluster.nodes().stop("host-1");
      List<String> outputs = List.of("a", "b", "c", "d");
      List<String> ids = new ArrayList<>();
      for (String output : outputs) {
        var task = new ProcessSettingsTask(ids.size() < 2);
        List<TaskGraph.Task> one = List.of(new TaskGraph.Task(0, 1));
        ids.add(cluster.submit(Counting.oneStage(task, one, output)).id());
      }
      cluster.nodes().start("host-1");

      List<List<String>> found = new ArrayList<>();
      for (int job = 0; job < ids.size(); job++) {
        cluster.client().await(ids.get(job));
        List<String> lines = cluster.lines(outputs.get(job));
        assertThat(lines.getLast()).as("after its change").isNotEqualTo(lines.getFirst());
        found.add(lines);
      }
      assertThat(found).extracting(List::getFirst).containsOnly(found.getFirst().getFirst());
    }
  }

  @Test
  void aFileInTmpDoesNotReachTheJobThatWaits() throws Exception {
    Path file = Path.of("/tmp/mayfly-test-" + UUID.randomUUID());
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.workers(1))) {
      assumeTrue(
          Boolean.getBoolean("mayfly.ci")
              || !Files.readString(cluster.folder().resolve("logs/host-1.log"))
                  .contains("allows no private mount"));
      cluster.nodes().stop("host-1");
      List<String> outputs = List.of("a", "b", "c");
      List<String> ids = new ArrayList<>();
      for (String output : outputs) {
        List<TaskGraph.Task> one = List.of(new TaskGraph.Task(0, 1));
        ids.add(cluster.submit(Counting.oneStage(new AppendingTask(file), one, output)).id());
      }
      cluster.nodes().start("host-1");

      for (int job = 0; job < ids.size(); job++) {
        cluster.client().await(ids.get(job));
        assertThat(cluster.lines(outputs.get(job))).containsExactly("x");
      }
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private static Submission untidy(String output, boolean startsChild) throws IOException {
    return Counting.oneStage(
        new UntidyTask(startsChild), List.of(new TaskGraph.Task(0, 1)), output);
  }

  private static List<String> run(TestCluster cluster, Submission job) throws IOException {
    cluster.client().await(cluster.submit(job).id());
    return cluster.lines(job.output());
  }

  /** An orphan that was killed may never be reaped, but it has no program any more. */
  private static boolean isRunning(String pid) {
    return Files.exists(Path.of("/proc", pid, "exe"));
  }
}
