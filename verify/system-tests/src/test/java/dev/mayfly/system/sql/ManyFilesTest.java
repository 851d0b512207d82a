package dev.mayfly.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.PrivateFiles;
import dev.mayfly.client.Profile;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table with too many files for the client to name. */
class ManyFilesTest {
  private static final int FILES = 50_200;
  private static final int LAST_DAYS_FILES = 100;
  private static final String ENDPOINTS = "MAYFLY_STORAGE_ENDPOINTS";
  private static final String TABLE =
      "CREATE EXTERNAL TABLE t (n BIGINT, day INT) LOCATION 's3://%s/t/';"
          .formatted(MadeUpBucket.NAME);

  @TempDir Path folder;

  @Test
  void workersListItUnlessAFilterSkipsItsLargeFolder() throws Exception {
    MadeUpBucket bucket = new MadeUpBucket();
    IntStream.range(0, FILES).forEach(n -> bucket.files.put(keyOf(n), "n\n" + (FILES - n)));
    try (TestCluster cluster = TestCluster.start(folder);
        HttpProxy proxy = new HttpProxy()) {
      proxy.answerItself(bucket::answer);
      proxy.interceptStorage(cluster);
      Path home = cluster.folder();
      Map<String, String> profile = PrivateFiles.readSettings(home.resolve(Profile.FILE));
      profile.put(ENDPOINTS, PrivateFiles.readSettings(home.resolve(Secrets.FILE)).get(ENDPOINTS));
      PrivateFiles.writeSettings(home.resolve(Profile.FILE), profile);

      String lastDay = TABLE + "SELECT count(*), sum(n) FROM t WHERE day = 2";
      assertThat(Command.run(home, "sql", lastDay).assertSucceeded()).contains("100,5050");
      assertThat(Command.run(home, "jobs").assertSucceeded()).doesNotContain("list files");

      String first =
          TABLE + "SELECT count(DISTINCT n), min(n), max(n) FROM (SELECT n FROM t LIMIT 3000)";
      Object[] keyed = {"sql", first, "--output", "out", "--key", "night", "--retry"};
      Command.run(home, keyed).assertSucceeded();
      assertThat(cluster.lines("out")).contains("3000,47201,50200");
      assertThat(Command.run(home, "jobs").assertSucceeded()).containsPattern("list files.*pruned");

      bucket.files.put(keyOf(30_500), "n\n99999");
      Command.run(home, keyed).assertFailedWith("added, removed or changed");
    }
  }

  private static String keyOf(int n) {
    return "t/day=%d/%d.csv".formatted(n < FILES - LAST_DAYS_FILES ? 1 : 2, 100_000 + n);
  }
}
