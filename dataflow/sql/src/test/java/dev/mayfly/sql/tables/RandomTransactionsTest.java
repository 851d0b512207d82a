package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.Sql;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.TableWrites;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A statement stores the same rows inside a transaction as it does by itself. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RandomTransactionsTest {
  private static final int SEEDS = Integer.getInteger("mayfly.transactions", 6);
  private static final int DAYS = 4;
  private static final String TABLES =
      """
      CREATE EXTERNAL TABLE many (id BIGINT, day INTEGER) LOCATION 'many';
      CREATE EXTERNAL TABLE bad (id INTEGER, a INTEGER, b INTEGER, day INTEGER) LOCATION 'bad'
        OPTIONS (max_bad_records 2);
      CREATE EXTERNAL TABLE drift (c VARCHAR, day INTEGER) LOCATION 'drift';
      """;

  /** Queries of one text, on a line each, in which every # stands for some day. */
  enum Input {
    FOLDERS_THAT_ARE_NOT_ALL_LISTED(
        """
        SELECT CAST(sum(id) AS VARCHAR) FROM many WHERE day = #
        SELECT CAST(count(*) AS VARCHAR) FROM many WHERE day >= #
        SELECT CAST(id AS VARCHAR) FROM many WHERE day IN (#, #) ORDER BY id DESC LIMIT 3
        SELECT CAST(count(*) AS VARCHAR) FROM many WHERE day = # AND id NOT IN (SELECT id FROM many)
        """),
    BAD_RECORDS(
        """
        SELECT CAST(id AS VARCHAR) FROM bad
        SELECT CAST(id + a AS VARCHAR) FROM bad WHERE day = #
        SELECT CAST(id + b AS VARCHAR) FROM bad WHERE day IN (#, #)
        SELECT CAST(a + b AS VARCHAR) FROM bad WHERE day = #
        """),
    NESTED_COLUMNS_THAT_DRIFT(
        """
        SELECT c FROM drift
        SELECT c FROM drift WHERE day = #
        SELECT c->>'at' FROM drift WHERE day = #
        """);

    private final String queries;

    Input(String queries) {
      this.queries = queries;
    }

    String draw(Random random) {
      List<String> all = queries.lines().toList();
      String query = all.get(random.nextInt(all.size()));
      while (query.contains("#")) {
        query = query.replaceFirst("#", String.valueOf(random.nextInt(DAYS)));
      }
      return query;
    }
  }

  /**
   * Lists only the needed folders of {@code many}, as a cluster does for outputs and large tables.
   */
  private record Skipping(Catalog all) implements Catalog {
    @Override
    public List<InputFile> survey(String location, HiddenFiles hidden, FolderChoice folders)
        throws IOException {
      return resolve(location).stream()
          .filter(file -> !location.equals("many") || folders.takes(file.folder()))
          .toList();
    }

    @Override
    public List<InputFile> resolve(String location) throws IOException {
      return all.resolve(location);
    }

    @Override
    public InputStream read(InputFile file, long offset, long length) throws IOException {
      return all.read(file, offset, length);
    }

    @Override
    public int slots() {
      return all.slots();
    }
  }

  private final Lake lake = new Lake();
  private int tables;

  @BeforeAll
  void putFiles(@TempDir Path folder) throws Exception {
    try (DuckDb duck = new DuckDb(List.of())) {
      for (int day = 0; day < DAYS; day++) {
        for (int file = 0; file < 3; file++) {
          lake.tester.put("many/day=%d/%d.csv".formatted(day, file), "id\n" + (day * 1000 + file));
        }
        lake.tester.put("bad/day=%d/a.csv".formatted(day), "id,a,b\n1,1,1\n2,x,2\n3,3,x\n");
        Path file = folder.resolve("a.parquet");
        duck.execute(
            "COPY (SELECT {'at': %s '2027-01-04'} AS c) TO '%s'"
                .formatted(day == 0 ? "TIMESTAMP" : "DATE", file));
        lake.tester.put("drift/day=%d/".formatted(day), file);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void statementsStoreTheSameRowsTogetherAsApart(Input input) throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      lake.costs = random.nextBoolean() ? Costs.CLOUD : Costs.AS_IF_LARGE;
      List<String> queries = Stream.generate(() -> input.draw(random)).limit(3).toList();
      List<List<String>> apart = new ArrayList<>();
      for (String query : queries) {
        apart.addAll(stored(List.of(query)));
      }
      assertThat(stored(queries)).as("seed %d: %s", seed, queries).isEqualTo(apart);
    }
  }

  /** Inserts each query's rows into a new table, all in one job. */
  private List<List<String>> stored(List<String> queries) throws IOException {
    List<String> names = new ArrayList<>();
    List<TableWrites.Rows> writes = new ArrayList<>();
    for (String query : queries) {
      String name = "t" + tables++;
      names.add(name);
      lake.create(name, "v VARCHAR");
      writes.add(
          new TableWrites.Rows(
              TableWrite.append(lake.table(name)), Stream.of(Sql.compile(TABLES + query))));
    }
    var job =
        TableWrites.plan(writes, lake.tuning, new Skipping(lake.tester.catalog()), lake.costs);
    assertThat(lake.attempt(names, job)).isInstanceOf(TableCommit.NewHeads.class);
    List<List<String>> rows = new ArrayList<>();
    for (String name : names) {
      rows.add(lake.rows("SELECT * FROM " + name));
    }
    return rows;
  }
}
