package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guard of a key that has failed outlasts the history of jobs. */
class ForgottenSendsTest {
  @TempDir Path folder;

  @Test
  void aRetryKeepsNewerRowsLongAfterItsFirstSend() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            spec -> spec.schedulerOption("max-history", "1").lifetime(Duration.ofSeconds(10)))) {
      Analyst sql = NewerWorkTest.withTables(cluster, "s");
      String job = NewerWorkTest.failedAndMended(sql.withKey("failed"), "INSERT OVERWRITE t ROWS");
      cluster.client().api().cancel(job);
      sql.withKey("unplanned").assertRefused("INSERT OVERWRITE t SELECT * FROM missing", "missing");
      sql.run("INSERT INTO t VALUES (4, 777)");
      // A small change that succeeds has a history of its own, and pushes no failure out.
      assertThat(sql.rows("SELECT n FROM t")).contains("777");
      Eventually.until(
          "both sends have left the history",
          () -> cluster.client().api().jobs(),
          jobs -> jobs.stream().allMatch(each -> each.state() == JobState.SUCCEEDED));

      sql.withKey("failed")
          .assertRefused("INSERT OVERWRITE t VALUES (4, 5)", ".t has been written since");
      sql.withKey("unplanned")
          .assertRefused("INSERT OVERWRITE t VALUES (4, 5)", ".t has been written since");

      assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777");
    }
  }

  @Test
  void aNameThatTheFirstSendDidNotWriteIsJudgedByItsPlaceInTheCatalog() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      Analyst sql = Analyst.inNewSchema(cluster, "s");
      sql.run(
          "CREATE SCHEMA old; CREATE TABLE old.t (n INT); CREATE TABLE t AS SELECT 0 AS n; CREATE"
              + " TABLE built AS SELECT 9 AS n; CREATE TABLE kept AS SELECT 8 AS n; CREATE VIEW v"
              + " AS SELECT 0 AS n; CREATE TABLE calm AS SELECT 0 AS n");
      Analyst retry = sql.withKey("mended");
      retry.assertRefused("INSERT OVERWRITE misspelt VALUES 4", "misspelt");
      sql.run(
          "DROP TABLE t; ALTER TABLE built RENAME TO t; CREATE OR REPLACE VIEW v AS SELECT 7 AS n;"
              + " ALTER TABLE kept RENAME TO old.kept");

      retry.assertRefused("INSERT OVERWRITE t VALUES 4", "s.t has been written since");
      retry.assertRefused(
          "CREATE OR REPLACE VIEW v AS SELECT 4 AS n", "s.v has been created or replaced");
      retry.assertRefused("DROP SCHEMA old CASCADE", "old.kept has been created or replaced");
      retry.run("INSERT OVERWRITE calm VALUES 4; DROP TABLE old.t");

      assertThat(sql.rows("SELECT * FROM t, old.kept, v, calm")).containsExactly("9 8 7 4");
    }
  }

  @Test
  void aFailureIsReportedOnlyOnceTheBucketHasItsNotes() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder);
        HttpProxy storage = new HttpProxy()) {
      storage.interceptStorage(cluster);
      Analyst sql = Analyst.inNewSchema(cluster, "s");
      sql.run("CREATE TABLE t (n INT); CREATE TABLE input AS SELECT 'n/a' AS n");
      var released = new CountDownLatch(1);
      // The write that the leader starts as the job ends.
      Future<String> held = storage.once("PUT .*failed-sends.*", HttpProxy.holdUntil(released));
      try {
        sql.withKey("a")
            .assertRefused("INSERT OVERWRITE t SELECT CAST(n AS INT) FROM input", "n/a");
        assertThat(held).isDone();
        assertThat(cluster.keys(Layout.ROOT + "failed-sends/")).hasSize(1);

        sql.withKey("b").assertRefused("INSERT OVERWRITE t SELECT * FROM missing", "missing");
        assertThat(cluster.keys(Layout.ROOT + "failed-sends/")).hasSize(2);
      } finally {
        released.countDown();
      }
    }
  }
}
