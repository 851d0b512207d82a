package dev.mayfly.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CommitAhead;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.TableBase;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableDefinition;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.worker.training.LoopbackScheduler.Peer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Iceberg's library takes a cold worker about a second to load, so only one that commits may. */
class TableWorkerIT {
  private static final Path JAR = Stand.TARGET.resolve(System.getProperty("jar") + ".jar");

  @TempDir Path scratch;

  @Test
  void onlyTheCommitLoadsIcebergsLibrary() throws Exception {
    TaskGraph job = insertion();
    Path loaded = scratch.resolve("classes");
    try (Stand stand =
            new Stand(
                scratch,
                Map.of(),
                "@" + Stand.TARGET.resolve("worker.args"),
                "-Xlog:class+load:file=" + loaded,
                "-jar",
                JAR.toString());
        Peer peer = stand.invoke(Duration.ofMinutes(5))) {
      Checkpoint written = write(job, stand, peer);
      assertThat(written.getSegmentsList()).hasSize(1);
      assertThat(Files.readString(loaded))
          .contains("dev.mayfly.tables.write.Transform")
          .doesNotContain("org.apache.iceberg", "org.apache.avro");

      assertThat(commit(job, written, stand, peer).getStaged().getRows()).isEqualTo(1);
      assertThat(Files.readString(loaded)).contains("org.apache.iceberg");
      assertThat(stand.printed()).noneMatch(line -> line.contains("SLF4J"));
    }
  }

  @Test
  void aWorkerThatIsToldOfACommitRehearsesItAndSaysSoWhenItDialsAgain() throws Exception {
    Path loaded = scratch.resolve("classes");
    try (Stand stand =
        new Stand(
            scratch,
            Map.of(),
            "@" + Stand.TARGET.resolve("worker.args"),
            "-Xlog:class+load:file=" + loaded,
            "-jar",
            JAR.toString())) {
      try (Peer peer = stand.invoke(Duration.ofMinutes(5))) {
        assertThat(peer.hello().getCommitter()).isFalse();
        TaskGraph.Stage stage = insertion().stages().getFirst();
        peer.grant(
            stand
                .grants
                .of(stage.code(), 0, 1)
                .setPayload(stand.grants.stored(stage.tasks().getFirst().payload()))
                .setCommitAhead(CommitAhead.getDefaultInstance()));
        peer.commit();
        peer.dismiss();
        stand.api.result();
      }
      try (Peer peer = stand.invoke(Duration.ofMinutes(5))) {
        assertThat(peer.hello().getCommitter()).isTrue();
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        // The rehearsal's last step.
        while (!Files.readString(loaded).contains("dev.mayfly.tables.scan.FileChoice ")) {
          assertThat(System.nanoTime() - deadline).isNegative();
          Thread.sleep(100);
        }
      }
    }
  }

  @Test
  void theLibraryIsNotOnTheClassPath() throws IOException {
    try (var jar = new JarFile(JAR.toFile())) {
      assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path"))
          .contains("mayfly-tables")
          .doesNotContain("iceberg", "avro");
    }
  }

  static TaskGraph insertion() throws IOException {
    var columns = List.of(new TableColumn("n", Type.INTEGER, true, null));
    Table table =
        Table.define(
            "t",
            new TableDefinition(columns, List.of("bucket(n, 4)"), List.of("n"), null),
            "b",
            Table.SETTINGS_LEVEL);
    return TableWrite.append(table)
        .plan(new Plan.Values(table.schema(), List.of(Row.of(1))), new NoFiles());
  }

  static Checkpoint write(TaskGraph job, Stand stand, Peer peer) throws IOException {
    TaskGraph.Stage stage = job.stages().getFirst();
    peer.grant(
        stand
            .grants
            .of(stage.code(), 0, 1)
            .setPayload(stand.grants.stored(stage.tasks().getFirst().payload())));
    return peer.commit().getCheckpoint();
  }

  static Checkpoint commit(TaskGraph job, Checkpoint written, Stand stand, Peer peer)
      throws IOException {
    SegmentList input =
        SegmentList.newBuilder()
            .addSegments(ListedSegment.newBuilder().setObject(written.getSegments(0)))
            .build();
    peer.grant(
        stand
            .grants
            .of(job.stages().getLast().code(), 0, 1)
            .addInputs(Blob.newBuilder().setInline(input.toByteString()))
            .addBases(TableBase.newBuilder().setId("t")));
    return peer.commit().getCheckpoint();
  }

  private record NoFiles() implements Catalog {
    @Override
    public List<InputFile> resolve(String location) {
      throw new AssertionError(location);
    }

    @Override
    public InputStream read(InputFile file, long offset, long length) {
      throw new AssertionError(file);
    }

    @Override
    public int slots() {
      return 1;
    }
  }
}
