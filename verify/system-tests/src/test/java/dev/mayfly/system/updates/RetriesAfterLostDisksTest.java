package dev.mayfly.system.updates;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.Minio;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Folders;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.Gates;
import dev.mayfly.system.jobs.RemaindersJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rule for retries holds on MinIO, for SQL and for Java, after two disks were emptied. */
class RetriesAfterLostDisksTest {
  @TempDir Path folder;

  @Test
  void aRepeatRunsNothingAndALateOrChangedStepIsRefused() throws Exception {
    assumeTrue(
        Minio.find(Installation.find()).isPresent() || Boolean.getBoolean("mayfly.ci"),
        "minio must be installed");
    Gates gates = Gates.in(folder);
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.schedulers(3).storageNodes(4))) {
      cluster.store().put("ids/a.csv", "1\n201\n".getBytes(UTF_8));
      java(cluster, gates).assertSucceeded();
      Run run = new Run(cluster, Shape.settingAValue(), "lost disks");
      run.onChange = OnChange.REFUSE;
      run.mustPass(0, 1, 0);
      run.mustPass(0, 2);

      LocalCluster nodes = cluster.nodes();
      String leader = nodes.leader();
      empty(nodes, leader, nodes.folder(leader));
      Path node = nodes.folder("storage-1");
      empty(nodes, "storage-1", nodes.storageIsOneProcess() ? node.resolve("drive-1") : node);

      int jobs = cluster.client().api().jobs().size();
      java(cluster, gates).assertSucceeded();
      run.mustPass(0, 2);
      assertThat(cluster.client().api().jobs()).hasSize(jobs);
      assertThat(run.step(0, 1, 1)).contains(Run.LOOP);

      cluster.store().put("ids/b.csv", "401\n".getBytes(UTF_8));
      java(cluster, gates).assertFailedWith("--on-change rerun");
      assertThat(cluster.lines("sums")).containsExactly("1,2,202");
      java(cluster, gates, "--on-change=rerun").assertSucceeded();
      assertThat(cluster.lines("sums")).containsExactly("1,3,603");
    }
  }

  private static void empty(LocalCluster nodes, String name, Path disk) throws Exception {
    nodes.kill(name);
    // MinIO's mark goes only a moment after its process, and would vanish under the deletion.
    Eventually.until("the mark is gone", () -> Files.notExists(disk.resolve("mayfly-running")));
    Folders.delete(disk);
    Files.createDirectory(disk);
    nodes.start(name);
  }

  private static Command java(TestCluster cluster, Gates gates, String... options)
      throws Exception {
    Stream<Object> submit = Stream.of("submit", "--key=sums", "--retry", "--replace");
    Stream<Object> job =
        Stream.of(
            "--output=sums",
            TestJar.path(),
            RemaindersJob.class.getName(),
            "--",
            "ids/",
            gates.folder());
    return Command.run(
        cluster.folder(), Stream.concat(Stream.concat(submit, Stream.of(options)), job).toArray());
  }
}
