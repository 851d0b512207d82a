package dev.mayfly.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.chaos.check.Checker;
import dev.mayfly.chaos.check.Trails;
import dev.mayfly.chaos.history.History;
import dev.mayfly.cluster.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs after packaging, since workers load the jobs from this module's JAR. */
class ScenarioIT {
  @Test
  void zombiesChangeNothing(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException, InterruptedException {
    ClusterSpec.Builder spec = ClusterSpec.builder().hosts(2).workers(12).seed(1);
    Scenario scenario = new Scenario(Scenario.Name.ZOMBIES, spec, folder);

    Report report = new Run(scenario, folder, 1, 4).run();

    assertThat(report.passed()).as("%s, in %s", report, folder).isTrue();
    assertThat(report.promises()).allMatch(promise -> promise.checks() > 0);

    Checker checker =
        new Checker(
            History.read(folder.resolve("history.jsonl")),
            Trails.read(List.of(folder.resolve("scheduler-1.audit.jsonl"))));
    assertThat(Report.of(checker, List.of(Checker.LEADER_KILLED), true).problems())
        .anyMatch(problem -> problem.contains("needs 'leader killed'"))
        .anyMatch(problem -> problem.contains("tasks restarted"));
  }
}
