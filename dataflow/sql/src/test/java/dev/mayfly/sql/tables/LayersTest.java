package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view with no grouping keeps the data files that its table's new files do not change. */
class LayersTest {
  private final ViewLake views = new ViewLake();

  @BeforeEach
  void declare() throws IOException {
    views.declare("t", "id BIGINT, n BIGINT, day INTEGER");
    views.declare("rates", "id BIGINT, rate BIGINT");
    views.put("rates/a.csv", "id,rate\n1,10\n2,20\n");
  }

  private List<String> tableFilesRead() {
    return views.read.stream().filter(key -> key.startsWith("t/")).toList();
  }

  @Test
  void aCompressedCopyOfAKeptFileIsRefused() throws IOException {
    views.put("t/day=1/a.csv", "id,n\n" + "1,1\n".repeat(50));
    ViewLake.View view = views.view("SELECT id, n FROM t");
    view.refresh();

    views.put("t/day=1/a.csv.gz", "");
    assertThatThrownBy(view::refresh).hasMessageContaining("seem to hold the same rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id, n + 1, day FROM t                          |
          SELECT id, n, day FROM t WHERE n > 0                  | c0
          SELECT id, n * rate FROM t LEFT JOIN rates USING (id) |
          SELECT id, n * rate FROM t JOIN rates USING (id)      | c0
          SELECT id, e FROM t, UNNEST(ARRAY[n, 5]) u (e)        |
          """)
  void aLateFileIsAllThatIsReadAndWritten(String sql, @Nullable String partitioning)
      throws IOException {
    views.put("t/day=1/b.csv", "id,n\n" + "1,1\n2,0\n".repeat(50));
    ViewLake.View view = views.view(sql);
    view.partitioning = Stream.ofNullable(partitioning).toArray(String[]::new);
    view.refresh();
    List<String> first = view.dataKeys();

    views.put("t/day=1/a.csv", "id,n\n2,7\n");
    assertThat(view.refresh().uses().getFirst().note())
        .isEqualTo("the view keeps the rows of 1 of 2 files");
    assertThat(tableFilesRead()).containsExactly("t/day=1/a.csv");
    assertThat(view.written).hasSize(1);
    assertThat(view.dataKeys()).containsAll(first);

    views.lake.store.delete(List.of("t/day=1/a.csv"));
    view.refresh();
    assertThat(view.dataKeys()).containsExactlyInAnyOrderElementsOf(first);
    views.put("rates/a.csv", "id,rate\n1,11\n");
    view.refresh();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionRewritesOnlyTheLayerOfItsLargeDay(boolean partitioned) throws IOException {
    String padding = "x".repeat(1 << 20);
    for (int day = 1; day <= 3; day++) {
      views.put(
          "t/day=" + day + "/a.csv",
          "id,n,unread\n" + (day % 2 + "," + day + "," + padding + "\n").repeat(17));
    }
    ViewLake.View view = views.view("SELECT id, n FROM t");
    view.partitioning = partitioned ? new String[] {"c0"} : new String[0];
    view.refresh();

    views.put("t/day=3/a.csv", "id,n\n1,9\n");
    view.refresh();
    assertThat(tableFilesRead()).containsExactly("t/day=3/a.csv");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theViewEqualsItsQueryAndHasFewFilesWhateverHappens(int seed) throws IOException {
    Random random = new Random(seed);
    boolean stored = seed % 2 == 1;
    views.tester = views.tester.withFaults(seed);
    views.lake.create("s", "id BIGINT, n BIGINT, day INTEGER", "day");
    views.put("t/day=9/first.csv", "id,n\n1,1\n");
    ViewLake.View view =
        views.view(
            "SELECT id, n FROM "
                + (stored ? "s" : "t")
                + " WHERE day >= day(current_date) AND n % 5 > 0");
    view.partitioning = seed > 1 ? new String[] {"c0"} : new String[0];
    for (int night = 0; night < 30; night++) {
      int day = random.nextInt(1, 10);
      int event = random.nextInt(12);
      if (event == 0) {
        views.now = views.now.plus(Duration.ofDays(1));
      } else if (event == 1 && !view.written.isEmpty()) {
        views.lake.store.delete(view.written);
      } else if (event == 2) {
        views.lake.commit("s", views.lake.deleting("s", "n % 3 = " + day % 3));
        views.lake.store.delete(views.keys("t/day=" + day % 9 + "/"));
      }
      views.put(
          "t/day=%d/%d.csv".formatted(day, event == 3 ? 0 : night),
          "id,n\n%d,%d\n".formatted(night % 2, night));
      views.lake.insert(
          "s", "SELECT BIGINT '%d', BIGINT '%d', %d".formatted(night % 2, night, day));
      if (event == 1) {
        views.put("t/day=9/lost%d.csv".formatted(night), "id,n\n1,1\n");
        views.lake.insert("s", "SELECT BIGINT '1', BIGINT '1', 9");
      }
      view.refresh();
      assertThat(view.dataKeys()).hasSizeLessThan(20);
    }
  }
}
