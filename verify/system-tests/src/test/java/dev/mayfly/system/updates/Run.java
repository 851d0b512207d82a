package dev.mayfly.system.updates;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.sql.Sql;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.updates.Shape.Task;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/** One workflow on a cluster, in a folder of its own. It checks the table after each change. */
final class Run {
  static final String DONE = "done";
  static final String LOOP = "could lose or double rows";

  private static final Pattern TABLE = Pattern.compile("\\[(.+?)]");

  private record Ended(int chain, int day) {}

  boolean allowLoop;
  OnChange onChange = OnChange.RERUN;

  private final TestCluster cluster;
  private final Shape shape;
  private final String folder = UUID.randomUUID() + "/";
  private final Set<Ended> ended = new HashSet<>();
  private final List<String> story = new ArrayList<>();

  Run(TestCluster cluster, Shape shape, String name) throws IOException {
    this.cluster = cluster;
    this.shape = shape;
    story.add(shape + ", " + name);
    assertThat(submit("first", new Task("total", Shape.FIRST), 0)).isEqualTo(DONE);
    for (Task task : shape.setUp()) {
      assertThat(submit("set-up", task, 0)).isEqualTo(DONE);
    }
  }

  /** Makes each day's lookups at once, so that the days can run in any order. */
  void prepare(int days) throws IOException {
    for (Task task : shape.setUp()) {
      for (int day = 1; day < days; day++) {
        assertThat(submit("set-up", task, day)).isEqualTo(DONE);
      }
    }
  }

  /** Runs a task with {@code --retry}. Returns {@link #DONE}, or why it was refused. */
  String step(int chain, int day, int step) throws IOException {
    List<Task> tasks = shape.chains().get(chain);
    String answer = submit("chain " + chain + " step " + step, tasks.get(step), day);
    if (answer.equals(DONE) && step == tasks.size() - 1) {
      ended.add(new Ended(chain, day));
      List<String[]> rows =
          cluster.lines(folder + "total").stream().map(line -> line.split(",", -1)).toList();
      assertThat(ended)
          .as("lost or doubled a day: %s", this)
          .allMatch(each -> shape.marks().get(each.chain()).shows(each.day(), rows));
    }
    return answer;
  }

  void mustPass(int chain, int day, int step) throws IOException {
    assertThat(step(chain, day, step)).as("%s", this).isEqualTo(DONE);
  }

  /** Runs a task that is sound, though only its author can know that. */
  void mustPassOnlyIfAllowed(int chain, int day, int step) throws IOException {
    assertThat(step(chain, day, step)).as("%s", this).contains(LOOP);
    allowLoop = true;
    mustPass(chain, day, step);
    allowLoop = false;
  }

  /** Runs a chain from its first task. */
  void mustPass(int chain, int day) throws IOException {
    for (int step = 0; step < shape.chains().get(chain).size(); step++) {
      mustPass(chain, day, step);
    }
  }

  private String submit(String name, Task task, int day) throws IOException {
    String sql = declared(on(day, task.query()));
    Submission submission =
        Submission.compiled(
            name,
            List.of(sql),
            catalog ->
                Planner.plan(
                    new Output(
                        Sql.compile(sql, Map.of(), ((StoreCatalog) catalog)::columns), "csv"),
                    catalog),
            folder + on(day, task.output()));
    MayflyClient client = cluster.client();
    String answer = DONE;
    try {
      String key = folder + name + " day " + day;
      JobStatus job =
          client.await(
              client
                  .submit(
                      submission
                          .replacing(true)
                          .withKey(key)
                          .retrying(true)
                          .onChange(onChange)
                          .allowingLoop(allowLoop))
                  .id());
      assertThat(job.state()).as("%s", job).isEqualTo(JobState.SUCCEEDED);
    } catch (RefusedException e) {
      answer = e.refusal().message().replace(folder, "");
    }
    story.add("day %d %s: %s".formatted(day, name, answer));
    return answer;
  }

  private static String on(int day, String text) {
    return text.replace("$D", "" + day)
        .replace("$Y", "" + (day - 1))
        .replace("$BIT", "" + (1 << day));
  }

  private String declared(String query) {
    List<String> paths = TABLE.matcher(query).results().map(t -> t.group(1)).distinct().toList();
    StringBuilder sql = new StringBuilder();
    for (String path : paths) {
      sql.append(
          "CREATE EXTERNAL TABLE t%d LOCATION '%s';".formatted(paths.indexOf(path), folder + path));
    }
    return sql + TABLE.matcher(query).replaceAll(table -> "t" + paths.indexOf(table.group(1)));
  }

  @Override
  public String toString() {
    return String.join("\n", story);
  }
}
