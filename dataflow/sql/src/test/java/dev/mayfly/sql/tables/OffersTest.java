package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.TableWrites;
import dev.mayfly.tables.commit.KeptCommits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One append commits the files that others have offered. */
class OffersTest {
  private final Lake lake = new Lake();

  @Test
  void oneHeadTakesEveryOfferThatStillSuitsTheTable() throws IOException {
    lake.create("t", "n INTEGER");
    TableCommit.Offer outdated = offer("VALUES (9)");
    lake.alter("t", new TableChange.SetPartitioning(List.of("n")));
    TableCommit.Offer two = offer("VALUES (2), (3)");
    List<ByteBuffer> offers =
        List.of(two.content(), outdated.content(), offer("VALUES (4)").content());

    var heads =
        (TableCommit.NewHeads)
            run("VALUES (1)", new TableCommit.Base("t", 2, lake.head("t"), true, offers));
    TableCommit.NewHead head = heads.tables().getFirst();
    lake.store("t", lake.store.get(head.head().key()));
    lake.owned.addAll(head.added());

    assertThat(heads.offersTaken()).containsExactly(0, 2);
    assertThat(List.of(heads.rows(), two.rows())).containsExactly(1L, 2L);
    assertThat(two.added()).hasSize(2).doesNotContainAnyElementsOf(head.added());
    assertThat(lake.rows("SELECT n FROM t")).containsExactly("1", "2", "3", "4");
    assertThat(lake.files("SELECT n FROM t WHERE n = 3")).hasSize(1).isSubsetOf(two.added());
    assertThat(lake.described("t", "snapshots"))
        .extracting(row -> row.get("committed_at"))
        .hasSize(3)
        .doesNotHaveDuplicates();
    // A roll-back by 0.5.0 keeps every key of the version that its snapshot states.
    assertThat(
            Pattern.compile("mayfly.version\\W+(\\d+)")
                .matcher(new String(lake.table("t").metadata(), StandardCharsets.UTF_8))
                .results()
                .map(found -> found.group(1)))
        .containsExactly("2", "2", "3");
    KeptCommits kept =
        lake.table("t")
            .commitsIn((Long) lake.described("t", "snapshots").getLast().get("parent_id"));
    assertThat(kept.version()).isEqualTo(2);
    assertThat(kept.jobs()).hasSize(2);
    lake.rollBack("t", (Long) lake.described("t", "snapshots").getLast().get("parent_id"));
    assertThat(lake.rows("SELECT n FROM t")).containsExactly("1", "2", "3");
  }

  @Test
  void aTransactionOfAppendsReportsTheOffersThatItTakes() throws IOException {
    lake.create("t", "n INTEGER");
    Plan row = lake.query("VALUES (1)");
    TableWrite append = TableWrite.append(lake.table("t"));
    TaskGraph job =
        TableWrites.plan(
            List.of(
                new TableWrites.Rows(append, Stream.of(row)),
                new TableWrites.Rows(append, Stream.of(row))),
            lake.tuning,
            lake.tester.catalog(),
            lake.costs);
    var base =
        new TableCommit.Base("t", 1, lake.head("t"), true, List.of(offer("VALUES (2)").content()));

    var heads = (TableCommit.NewHeads) lake.tester.commit(job, List.of(base)).result();

    assertThat(heads.offersTaken()).containsExactly(0);
  }

  private TableCommit.Offer offer(String rows) throws IOException {
    return (TableCommit.Offer) run(rows, new TableCommit.Base("t", 0, null, false, List.of()));
  }

  private TableCommit.Result run(String rows, TableCommit.Base base) throws IOException {
    return lake.tester.commit(lake.inserting("t", rows), List.of(base)).result();
  }
}
