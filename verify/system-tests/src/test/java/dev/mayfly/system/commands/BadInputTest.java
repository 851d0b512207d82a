package dev.mayfly.system.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.examples.NightlyJob;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Nightly;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.PrintingTask;
import dev.mayfly.system.jobs.SlowNightlyJob;
import dev.mayfly.system.jobs.SocketCapturingJob;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bad input gets an error that names the cause and the place, and nothing is published. */
class BadInputTest {
  private static final Nightly NIGHTLY = new Nightly("in", 2, 1000);

  @TempDir static Path folder;
  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
    NIGHTLY.prepare(cluster.store());
  }

  @Test
  void aMissingPath() throws Exception {
    submitNightly("in/clacks/", "out/missing").assertFailedWith("in/clacks/");

    assertNeverSubmitted("out/missing");
  }

  @Test
  void aMalformedRow() throws Exception {
    String rows = "1,2,3,/a,4,5\n1,2,3,/b,4,5\n1,2,3,/c,many,5\n";
    cluster.store().put("malformed/clicks.csv", rows.getBytes(UTF_8));

    submitNightly("malformed/", "out/malformed")
        .assertFailedWith("malformed/clicks.csv", "line 3", "bytes", "many");

    assertThat(cluster.keys("out/malformed/")).isEmpty();
    assertThat(jobsAt("out/malformed"))
        .singleElement()
        .matches(job -> job.counts().failures() == 1, "failed without another try");
  }

  @Test
  void aClosureThatWillNotSerialize() throws Exception {
    submit(TestJar.path(), SocketCapturingJob.class, "out/closure", "in/clicks/")
        .assertFailedWith("java.net.Socket", "blocklistService");

    assertNeverSubmitted("out/closure");
  }

  @Test
  void aClassThatIsNotInTheJar() throws Exception {
    Path jar = TestJar.write(folder.resolve("thin.jar"), name -> !name.equals("NightlyJob.class"));

    submit(jar, SlowNightlyJob.class, "out/thin", "in/clicks/", "in/billing.csv")
        .assertFailedWith(NightlyJob.class.getName(), "thin.jar");

    assertNeverSubmitted("out/thin");
  }

  @Test
  void aTakenOutputPath() throws Exception {
    submitNightly("in/clicks/", "out/taken").assertSucceeded();

    submitNightly(NIGHTLY.clicksFile(0), "out/taken").assertFailedWith("out/taken", "--replace");

    assertThat(cluster.keys("out/taken/")).hasSize(1);
    RunningJob.assertSameLines(cluster.lines("out/taken"), NIGHTLY.expected());
  }

  @Test
  void anOutputPathThatARunningJobHolds() throws Exception {
    Counting counting = Counting.of(folder, 1).holdingFrom(0);
    RunningJob holder = cluster.submit(counting.submission("out/held"));

    submitNightly("in/clicks/", "out/held").assertFailedWith("out/held", holder.id());
    submitNightly("in/clicks/", "out/held/inner").assertFailedWith("out/held", holder.id());

    counting.release();
    holder.awaitExact(counting);
  }

  @Test
  void logsShowsWhatEachAttemptPrintedWithEscapesSpelledOut() throws Exception {
    RunningJob job = submitPrinting(false, new TaskGraph.Task(7, 8), new TaskGraph.Task(8, 9));
    job.await("it succeeds", status -> status.state() == JobState.SUCCEEDED);

    assertThat(logs(job)).isEqualTo(printedBy(job));
    assertThat(job.attempts()).hasSize(2 + job.audit().remedies(0) + job.audit().remedies(1));
  }

  @Test
  void logsShowsWhatAJobPrintedBeforeItFailed() throws Exception {
    RunningJob job = submitPrinting(true, new TaskGraph.Task(7, 8));
    assertThat(job.awaitFailure().message()).contains("no rates");

    assertThat(logs(job)).isNotEmpty().isEqualTo(printedBy(job));
  }

  @Test
  void aBusyPort() throws Exception {
    Path other = folder.resolve("other");
    int busy = cluster.nodes().url("platform").getPort();

    Command.run(other, "up", "--base-port", busy).assertFailedWith("port");
    Command.run(cluster.folder(), "storage", "--dir", folder.resolve("store"), "--port", busy)
        .assertFailedWith(Integer.toString(busy));

    assertThat(other.resolve("logs")).as("what a started node would leave").doesNotExist();
  }

  private static RunningJob submitPrinting(boolean fails, TaskGraph.Task... tasks)
      throws IOException {
    return cluster.submit(
        Counting.oneStage(new PrintingTask(fails), List.of(tasks), "out/printing-" + fails));
  }

  private static List<String> logs(RunningJob job) throws Exception {
    return Command.run(cluster.folder(), "logs", job.id()).assertSucceeded().lines().toList();
  }

  private static List<String> printedBy(RunningJob job) throws IOException {
    return job.attempts().stream()
        .sorted(Comparator.comparingLong(Attempt::token))
        .flatMap(
            attempt ->
                Stream.of(
                    "--- attempt " + attempt.token() + " ---",
                    "café " + (7 + attempt.task()),
                    "\\u001b[2Jwarning " + (7 + attempt.task())))
        .toList();
  }

  private static Command submitNightly(String clicks, String output) throws Exception {
    return submit(
        TestJar.path(), NightlyJob.class, output, clicks, "in/billing.csv", "header=false");
  }

  private static Command submit(Path jar, Class<?> job, String output, String... arguments)
      throws Exception {
    Stream<Object> command = Stream.of("submit", jar, job.getName(), "--output", output, "--");
    return Command.run(cluster.folder(), Stream.concat(command, Stream.of(arguments)).toArray());
  }

  private static void assertNeverSubmitted(String output) throws IOException {
    assertThat(jobsAt(output)).isEmpty();
    assertThat(cluster.keys(output + "/")).isEmpty();
  }

  private static List<JobStatus> jobsAt(String output) throws IOException {
    return cluster.client().api().jobs().stream()
        .filter(job -> job.output().equals(output))
        .toList();
  }
}
