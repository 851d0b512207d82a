package dev.mayfly.system.attached;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.statements.Outcome;
import dev.mayfly.system.attached.CatalogProxy.Answer;
import dev.mayfly.system.attached.CatalogProxy.Call;
import dev.mayfly.system.attached.CatalogProxy.Kind;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Folders;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restore of the log or the bucket fails no sealed commit to another catalog, and repeats none.
 */
@Execution(ExecutionMode.CONCURRENT)
class AttachedRestoresTest {
  private static final String STORAGE = "storage-1";
  private static final String GATEWAY = "gateway-1";
  private static final Pattern ADVICE = Pattern.compile("mayfly settle --adopt ([\\w/-]+)");

  @TempDir Path folder;
  private Lake lake;

  @BeforeEach
  void start() throws Exception {
    lake = new Lake(TestCluster.start(folder, spec -> spec.gateways(1)));
  }

  @AfterEach
  void stop() throws IOException {
    if (lake != null) {
      lake.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableThatALostHistoryHasWrittenTakesNoWriteUntilThatIsAdopted(boolean underAnotherId)
      throws Exception {
    String table = lake.create("restored");
    lake.load(table, 1);
    copy(true, true, true);
    lake.load(table, 2);
    copy(false, true, true);
    if (underAnotherId) {
      // So the table looks to a new cluster that has taken the backup over.
      Table stored = lake.other.table(table);
      String own =
          stored.properties().keySet().stream()
              .filter(name -> name.startsWith("mayfly."))
              .findAny()
              .orElseThrow();
      stored
          .updateProperties()
          .set("mayfly.last-commit.former", stored.properties().get(own))
          .remove(own)
          .commit();
    }

    assertThat(lake.load(table, 1).repeat()).isTrue();
    Matcher advice =
        ADVICE.matcher(assertThatThrownBy(() -> lake.load(table, 2)).actual().getMessage());
    assertThat(advice.find()).isTrue();
    lake.sql.assertRefused("INSERT INTO lake.db.restored VALUES 3", "does not know");
    lake.mayfly("settle", "--adopt", advice.group(1)).assertSucceeded();
    lake.load(table, 3);
    lake.other
        .table(table)
        .updateProperties()
        .set("mayfly.last-commit.stranger", "t_1-2-3")
        .commit();
    lake.load(table, 4);
    lake.assertRows(table, "0", "1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUnsettledRequestOutlivesTheLossOfEither(boolean ofTheLog) throws Exception {
    String table = lake.create("unsettled");
    copy(true, ofTheLog, !ofTheLog);
    Future<Call> held =
        lake.proxy.once(
            table,
            Kind.COMMIT,
            _ -> {
              lake.cluster.nodes().kill(GATEWAY);
              return Answer.NONE;
            });
    Future<Outcome.Finished> first = lake.startLoad(table, 1);
    Call late = Eventually.get("the request is on its way", held);
    first.cancel(true);
    String job = lake.cluster.client().api().catalog().unsettled().getFirst().job();
    copy(false, ofTheLog, !ofTheLog);
    lake.mayfly("accept-loss").assertSucceeded();

    assertThat(lake.mayfly("settle").assertSucceeded()).contains(job);
    assertThat(late.forward().status()).isEqualTo(200);
    lake.cluster.nodes().start(GATEWAY);

    assertThat(lake.load(table, 1).job()).isEqualTo(job);
    lake.load(table, 2);
    lake.assertRows(table, "0", "1", "2");
  }

  /** Makes or restores a backup. The other catalog's bucket stays as it is. */
  private void copy(boolean toBackup, boolean log, boolean bucket) throws IOException {
    LocalCluster nodes = lake.cluster.nodes();
    nodes.kill(TestCluster.SCHEDULER);
    nodes.kill(STORAGE);
    Map<Path, Boolean> parts =
        Map.of(
            nodes.folder(TestCluster.SCHEDULER),
            log,
            nodes.folder(STORAGE).resolve("buckets/mayfly"),
            bucket);
    for (Map.Entry<Path, Boolean> part : parts.entrySet()) {
      Path backup = folder.resolve("backup-" + part.getKey().getFileName());
      if (part.getValue()) {
        Folders.copy(toBackup ? part.getKey() : backup, toBackup ? backup : part.getKey());
      }
    }
    nodes.start(STORAGE);
    nodes.start(TestCluster.SCHEDULER);
    nodes.leader();
  }
}
