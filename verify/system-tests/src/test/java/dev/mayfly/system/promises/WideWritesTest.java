package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Role;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.statements.Analyst;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One statement writes so many files of 100 columns that most of their notes stay out of the log.
 */
class WideWritesTest {
  /** {@code -Dmayfly.wideFiles=90000} has as many files as 40 TB make, on the usual heap. */
  private static final int FILES = Integer.getInteger("mayfly.wideFiles", 3000);

  private static final String HEAP = FILES > 10_000 ? "-Xmx2g" : "-Xmx96m";

  @TempDir Path folder;

  @Test
  void everyFileKeepsItsBounds() throws Exception {
    try (var cluster = TestCluster.start(folder, spec -> spec.javaOptions(Role.SCHEDULER, HEAP))) {
      String ids = IntStream.range(0, FILES).mapToObj(id -> id + "\n").collect(joining());
      cluster.store().put("ids/a.csv", ("id\n" + ids).getBytes(UTF_8));
      Analyst analyst = Analyst.inNewSchema(cluster, "wide");
      analyst.run("CREATE EXTERNAL TABLE wide.ids (id BIGINT) LOCATION 'ids/'");
      String columns =
          IntStream.range(1, 100)
              .mapToObj(n -> ", id + %d AS c%<d".formatted(n))
              .collect(joining());

      analyst.run(
          "CREATE TABLE t WITH (partitioning = ARRAY['id']) AS SELECT id" + columns + " FROM ids");

      assertThat(analyst.rows("SELECT id FROM t WHERE c99 IN (99, " + (FILES + 98) + ")"))
          .containsExactlyInAnyOrder("0", "" + (FILES - 1));
      assertThat(analyst.rows("SELECT count(*), sum(record_count) FROM \"t$files\""))
          .containsExactly(FILES + " " + FILES);
    }
  }
}
