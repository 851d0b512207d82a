package dev.mayfly.client.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskJob;
import dev.mayfly.client.FakeMember;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.storage.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubmitterTest {
  private static final String SOURCE =
      """
      package acme;
      import dev.mayfly.api.task.*;
      import java.util.*;

      public class Report implements TaskJob {
        interface Action extends Runnable, java.io.Serializable {}

        record Work(Object held) implements ResumableTask {
          public void restore(TaskContext context) {}
          public boolean step() { return false; }
          public long position() { return 0; }
          public void snapshot(Snapshot snapshot) {}
        }

        public TaskGraph plan(Catalog catalog, List<String> arguments) {
          Thread thread = Thread.currentThread();
          Object held = switch (arguments.getFirst()) {
            case "field" -> thread;
            case "lambda" -> Capturing.of(thread);
            case "omitted" -> Calling.of();
            case "throws" -> throw new IllegalStateException("no such day");
            case "resource" -> thread.getContextClassLoader().getResource("acme/Calling.class").getProtocol();
            default -> "fine";
          };
          var tasks = List.of(new TaskGraph.Task(0, 1, 0, new byte[100_000]));
          var stage = new TaskGraph.Stage("scan", new Work(held), List.of(), tasks, 0);
          return new TaskGraph(List.of(stage), "csv", List.of());
        }
      }

      class Capturing { static Report.Action of(Thread thread) { return () -> thread.getName(); } }
      class Calling { static Report.Action of() { return () -> Omitted.help(); } }
      class Omitted { static void help() {} }
      """;

  private static Path jar;

  private final MemoryStore store = new MemoryStore();
  private FakeMember member;
  private volatile JobState reserved = JobState.RESERVED;
  private volatile Object submitted = FakeMember.job(JobState.RUNNING);

  @BeforeAll
  static void buildJar(@TempDir Path folder) throws Exception {
    String source = Files.writeString(folder.resolve("Report.java"), SOURCE).toString();
    Path api = Path.of(TaskJob.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    jar = folder.resolve("report.jar");
    tool("javac", "-proc:none", "-cp", api.toString(), "-d", folder.toString(), source);
    Files.delete(folder.resolve("acme/Omitted.class"));
    tool("jar", "cf", jar.toString(), "-C", folder.toString(), "acme");
  }

  @BeforeEach
  void startScheduler() throws IOException {
    member =
        new FakeMember(
            request -> request.route().startsWith("PUT") ? submitted : FakeMember.job(reserved));
  }

  @AfterEach
  void stopScheduler() {
    member.close();
  }

  @Test
  void reservesUploadsAndSubmits() throws IOException {
    assertThat(submit("acme.Report", "fine").state()).isEqualTo(JobState.RUNNING);
    assertThat(member.routes()).containsExactly("POST /v1/jobs", "PUT /v1/jobs/j1/plan");
    assertThat(store.list("_mayfly/jobs/j1/upload/")).hasSize(1);
  }

  private record Stub(int expectedWidth) implements PlanningTask {
    @Override
    public List<TaskGraph.Stage> stages() {
      return List.of();
    }

    @Override
    public void restore(TaskContext context) {}

    @Override
    public boolean step() {
      return false;
    }

    @Override
    public long position() {
      return 0;
    }

    @Override
    public void snapshot(Snapshot snapshot) {}
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "40, 40"})
  void asksForTheWorkersOfItsFirstStagesOrOfAWiderOneToCome(int expected, int workers)
      throws IOException {
    var task = List.of(new TaskGraph.Task(0, 1));
    var scan = new TaskGraph.Stage("scan", new Stub(0), List.of(), task, 0);
    var plan = new TaskGraph.Stage("plan", new Stub(expected), List.of(0, 1), task, 0);
    var graph = new TaskGraph(List.of(scan, scan, plan), "csv", List.of());
    assertThat(
            new EncodedJob(
                    PlannedTransaction.ofQuery(graph, List.of()),
                    null,
                    Submission.of("job", null, graph, "out"),
                    new StoreCatalog(new MemoryStore(), 1),
                    StatementTry.LEVEL)
                .workersToStart())
        .isEqualTo(workers);
  }

  @Test
  void aRepeatedKeyUploadsNothing() throws IOException {
    reserved = JobState.SUCCEEDED;
    assertThat(submit("acme.Report", "fine").state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(member.routes()).containsExactly("POST /v1/jobs");
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void planningFindsTheJarsResourcesThroughItsThread() throws IOException {
    ClassLoader own = Thread.currentThread().getContextClassLoader();
    assertThat(submit("acme.Report", "resource").state()).isEqualTo(JobState.RUNNING);
    assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(own);
  }

  @Test
  void aCallbackThatThrowsFreesThePath() throws IOException {
    var submitter = new Submitter(FakeMember.api(WaitLimits.DEFAULT, _ -> {}, member.url()), store);
    Submission submission = Submission.of(jar, "acme.Report", List.of("fine"), "out");
    Consumer<String> failing =
        _ -> {
          throw new IllegalStateException("no notebook");
        };
    assertThatThrownBy(() -> submitter.submit(submission, new StoreCatalog(store, 1), failing))
        .hasMessage("no notebook");
    assertThat(member.routes()).containsExactly("POST /v1/jobs", "POST /v1/key/release");
  }

  @Test
  void aFailureAfterTheReservationFreesThePath() {
    submitted = new Refusal(Refusal.Reason.TOO_LARGE, "too many tasks");
    assertThatThrownBy(() -> submit("acme.Report", "fine")).hasMessage("too many tasks");
    assertThat(member.routes()).endsWith("POST /v1/key/release");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          acme.Report      | field   | the field acme.Report$Work.held holds a java.lang.Thread
          acme.Report      | lambda  | a lambda in acme.Capturing captures a java.lang.Thread
          acme.Report      | omitted | acme.Calling uses acme.Omitted, which is not in
          acme.Report      | throws  | no such day (Report.java:21)
          Report           | fine    | has no class Report; did you mean acme.Report?
          acme.Calling     | fine    | must be a public class
          java.lang.Object | fine    | implements neither
          """)
  void aJobThatCannotRunIsRefusedBeforeAnyRequest(String type, String argument, String message) {
    assertThatThrownBy(() -> submit(type, argument))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
    assertThat(member.requests).isEmpty();
  }

  private JobStatus submit(String className, String argument) throws IOException {
    return new Submitter(FakeMember.api(WaitLimits.DEFAULT, _ -> {}, member.url()), store)
        .submit(
            Submission.of(jar, className, List.of(argument), "out"), new StoreCatalog(store, 1));
  }

  private static void tool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
