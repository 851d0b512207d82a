package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.TableWrites;
import dev.mayfly.tables.commit.KeptCommits;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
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

  /** The library merges manifests once it has a hundred, and would read one after the other. */
  @Test
  void theManifestsThatAGroupMergesAreReadAtOnce() throws IOException {
    lake.create("t", "n INTEGER");
    List<ByteBuffer> offers = new ArrayList<>();
    for (int row = 0; row < 59; row++) {
      offers.add(offer("VALUES (1)").content());
    }
    var first =
        (TableCommit.NewHeads)
            run("VALUES (1)", new TableCommit.Base("t", 1, lake.head("t"), true, offers));
    lake.store("t", lake.store.get(first.tables().getFirst().head().key()));
    AtomicInteger reading = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    ObjectStore slow =
        new ForwardingStore(lake.store) {
          @Override
          public InputStream read(String key, long offset, long length, String etag)
              throws IOException {
            most.accumulateAndGet(reading.incrementAndGet(), Math::max);
            LockSupport.parkNanos(35_000_000);
            reading.decrementAndGet();
            return super.read(key, offset, length, etag);
          }

          @Override
          public InputStream readUnchecked(String key, long offset, long length, String etag)
              throws IOException {
            return read(key, offset, length, etag);
          }
        };

    new JobTester(slow)
        .commit(
            lake.inserting("t", "VALUES (1)"),
            List.of(new TableCommit.Base("t", 2, lake.head("t"), true, offers)));

    assertThat(most.get()).isGreaterThan(1);
  }

  private TableCommit.Offer offer(String rows) throws IOException {
    return (TableCommit.Offer) run(rows, new TableCommit.Base("t", 0, null, false, List.of()));
  }

  private TableCommit.Result run(String rows, TableCommit.Base base) throws IOException {
    return lake.tester.commit(lake.inserting("t", rows), List.of(base)).result();
  }
}
