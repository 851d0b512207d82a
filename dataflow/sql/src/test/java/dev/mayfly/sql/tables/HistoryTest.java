package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.tables.MetadataTable;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.TableWrites;
import dev.mayfly.tables.commit.Retention;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table's history is true, and holds no more than it needs. */
class HistoryTest {
  private final Lake lake = new Lake();
  private long first;

  @BeforeEach
  void createTable() throws IOException {
    lake.create("t", "id INTEGER, price INTEGER");
    lake.insert("t", "VALUES (1, 7)");
    first = lake.lastSnapshot("t");
  }

  private Instant lastCommit(String table) throws IOException {
    return ((ZonedDateTime) lake.described(table, "snapshots").getLast().get("committed_at"))
        .toInstant();
  }

  private List<String> asOf(Instant time) throws IOException {
    return lake.rows(lake.table("t").scanAsOf(time));
  }

  private void expireAllBut(int last) throws IOException {
    lake.commit("t", lake.expiring("t", new Retention(Duration.ZERO, last)));
  }

  private void add(String column, Type type) throws IOException {
    lake.alter("t", new TableChange.AddColumn(new TableColumn(column, type, false, null)));
  }

  @Test
  void aCommitHasOneTimeInAllItsTables() throws IOException {
    lake.create("u", "id INTEGER, price INTEGER");
    List<TableWrites.Rows> writes =
        List.of(
            new TableWrites.Rows(
                TableWrite.append(lake.table("u")), Stream.of(lake.query("VALUES (2, 2)"))),
            new TableWrites.Rows(
                TableWrite.append(lake.table("t")), Stream.of(lake.query("VALUES (3, 3)"))));
    lake.attempt(
        List.of("u", "t"),
        TableWrites.plan(writes, lake.tuning, lake.tester.catalog(), lake.costs));

    assertThat(lastCommit("t")).isEqualTo(lastCommit("u"));
    assertThat(asOf(lastCommit("u"))).containsExactly("1,7", "3,3");
    assertThat(asOf(lastCommit("u").minusMillis(1))).containsExactly("1,7");
  }

  @Test
  void changesFollowASnapshotThatAFastClockDated() throws IOException {
    Instant ahead = lastCommit("t").plus(Duration.ofMinutes(10));
    String head = lake.text(lake.head("t").key());
    lake.store("t", head.replaceAll("(?<=-ms\":)\\d+", "" + ahead.toEpochMilli()).getBytes(UTF_8));

    lake.insert("t", "VALUES (2, 2)");
    lake.commit("t", lake.deleting("t", "id = 1"));
    add("more", Type.INTEGER);
    assertThat(asOf(ahead)).containsExactly("1,7");
    assertThat(asOf(lastCommit("t"))).containsExactly("2,2");
  }

  @Test
  void aKeptSnapshotIsFoundByItsTimeAfterALaterOneHasExpired() throws IOException {
    Instant good = lastCommit("t");
    lake.insert("t", "VALUES (2, 2)");
    Instant bad = lastCommit("t");
    lake.rollBack("t", first);

    for (int round = 0; round < 2; round++) {
      expireAllBut(10);
      lake.insert("t", "VALUES (3, 3)");
      assertThat(asOf(good)).containsExactly("1,7");
      assertThat(asOf(lastCommit("t"))).containsExactly("1,7", "3,3");
      assertThatThrownBy(() -> asOf(bad)).hasMessageContaining("has expired");
      lake.rollBack("t", first);
    }
  }

  @Test
  void aRollBackBringsBackTheColumnsOfItsSnapshot() throws IOException {
    lake.alter("t", new TableChange.SetType("price", Type.BIGINT));
    lake.insert("t", "VALUES (2, 5000000000)");
    lake.alter("t", new TableChange.DropColumn("price"));
    lake.alter("t", new TableChange.RenameColumn("id", "n"));
    add("price", Type.DATE);
    add("part", Type.INTEGER);
    lake.alter("t", new TableChange.SetPartitioning(List.of("part")));
    lake.rollBack("t", first);
    add("other", Type.DATE);

    assertThat(lake.table("t").schema())
        .isEqualTo(Schema.parse("id INTEGER, price BIGINT, part INTEGER, other DATE"));
    assertThat(lake.rows("SELECT * FROM t WHERE price = 7")).containsExactly("1,7,,");
  }

  @Test
  void aHeadKeepsOnlyTheColumnsThatSomeSnapshotHas() throws IOException {
    long size = lake.head("t").size();
    String text = "x".repeat(20_000);
    for (int change = 0; change < 8; change++) {
      lake.alter("t", new TableChange.CommentOnColumn("id", change + text));
    }
    assertThat(lake.head("t").size()).isLessThan(size + 2L * text.length());
    assertThat(lake.rows(lake.table("t").scanVersion(first))).containsExactly("1,7");

    for (int change = 0; change < 3; change++) {
      lake.alter("t", new TableChange.CommentOnColumn("id", text + change));
      lake.insert("t", "VALUES (2, 2)");
    }
    expireAllBut(1);
    assertThat(lake.head("t").size()).isLessThan(size + 2L * text.length());
  }

  @Test
  void forgottenColumnsNeverLendTheirNumberToOthers() throws IOException {
    add("a", Type.INTEGER);
    TaskGraph insert = lake.inserting("t", "VALUES (2, 2, 2)");
    lake.alter("t", new TableChange.DropColumn("a"));
    add("b", Type.INTEGER);

    assertThat(lake.attempt("t", insert)).isInstanceOf(TableCommit.Conflict.class);
  }

  @Test
  void twoPartitionFieldsOfOneNameAreDescribedApart() throws IOException {
    add("seen", Type.DATE);
    lake.alter("t", new TableChange.SetPartitioning(List.of("day(seen)")));
    lake.insert("t", "VALUES (2, 2, DATE '2027-01-04')");
    lake.alter("t", new TableChange.RenameColumn("seen", "old"));
    add("seen", Type.TIMESTAMP);
    lake.alter("t", new TableChange.SetPartitioning(List.of("day(seen)")));
    lake.insert("t", "VALUES (3, 3, DATE '2027-01-04', TIMESTAMP '2027-01-05 06:00:00')");

    assertThat(lake.described("t", "files")).hasSize(3);
    assertThat(lake.rows(lake.table("t").metadataTable("partitions").orElseThrow().whole()))
        .hasSize(3)
        .anyMatch(row -> row.contains("seen_day\"\":\"\"2027-01-05"))
        .anyMatch(row -> row.contains("seen_day_1000\"\":\"\"2027-01-04"));
  }

  @Test
  void partitionColumnsMayHaveNamesThatAvroSpellsAlike() throws IOException {
    add("a b", Type.INTEGER);
    add("a_x20b", Type.INTEGER);
    lake.alter("t", new TableChange.SetPartitioning(List.of("\"a b\"", "a_x20b")));
    lake.insert("t", "VALUES (2, 2, 3, 4)");
    lake.createAs("u", lake.query("SELECT * FROM t"), "a_x20b", "\"a b\"");

    for (String table : List.of("t", "u")) {
      assertThat(lake.rows("SELECT id FROM " + table + " WHERE \"a b\" = 3 AND a_x20b = 4"))
          .containsExactly("2");
    }
  }

  @Test
  void theMapsOfVeryManyFilesAreMadeOnlyIfTheyAreReadAndFit() throws IOException {
    for (int column = 0; column < 9; column++) {
      add("c" + column, Type.INTEGER);
    }
    String head = lake.text(lake.head("t").key());
    lake.store(
        "t",
        head.replace("\"total-data-files\":\"1\"", "\"total-data-files\":\"100000\"")
            .getBytes(UTF_8));
    MetadataTable files = lake.table("t").metadataTable("files").orElseThrow();
    int counts = files.schema().find("value_counts");

    assertThat(files.filler().apply(column -> column == counts).rows().getFirst().values())
        .filteredOn(value -> value != null)
        .containsExactly(Map.of(1, 1L, 2, 1L));
    assertThatThrownBy(files::whole).hasMessageContaining("Select fewer of them");
  }

  @Test
  void aRollBackTakesItsNamesBackFromLaterColumnsAndPartitionFields() throws IOException {
    lake.alter("t", new TableChange.DropColumn("price"));
    lake.alter("t", new TableChange.RenameColumn("id", "price"));
    add("id", Type.INTEGER);
    lake.alter("t", new TableChange.SetPartitioning(List.of("price", "id")));
    lake.alter("t", new TableChange.SetSortedBy(List.of("id")));
    lake.insert("t", "VALUES (2, 3)");
    long later = lake.lastSnapshot("t");
    lake.rollBack("t", first);
    lake.insert("t", "VALUES (4, 5, 6)");

    assertThat(lake.rows("SELECT id, price, id_3 FROM t WHERE price > 4"))
        .containsExactly("1,7,", "4,5,6");
    assertThat(lake.rows(lake.table("t").scanVersion(later))).containsExactly("1,", "2,3");
    assertThat(lake.described("t", "partitions")).hasSize(2);
  }
}
