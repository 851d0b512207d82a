package dev.mayfly.scheduler.core;

import static dev.mayfly.protocol.ColumnRecords.name;
import static dev.mayfly.scheduler.api.RowsTaken.ALL_ROWS;
import static dev.mayfly.scheduler.api.RowsTaken.CHANGED_ROWS;
import static dev.mayfly.scheduler.api.RowsTaken.SOME_ROWS;
import static dev.mayfly.scheduler.api.RowsTaken.UNKNOWN_ROWS;
import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.ColumnRecords;
import dev.mayfly.protocol.Passage;
import dev.mayfly.scheduler.api.ColumnOrigins;
import dev.mayfly.scheduler.api.ColumnOrigins.Source;
import dev.mayfly.scheduler.api.RowsTaken;
import dev.mayfly.scheduler.core.leader.LoggedColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the state keeps of results' columns. DailyUpdatesTest has the records of real queries. */
class RecordedColumnsTest {
  private final Workflow flow = new Workflow();

  @BeforeEach
  void startTheTotal() {
    flow.run("start", null, "total", 0);
  }

  /** Every result has the columns {@code region} and {@code spent}. */
  private static ColumnOrigins record(Source... sources) {
    return new ColumnOrigins(List.of(name("region"), name("spent")), List.of(), List.of(sources));
  }

  private static Source giving(String column, Passage passage, String... paths) {
    return new Source(
        Stream.of(paths).map(ColumnRecords::hash).toList(),
        List.of(),
        List.of(name(column)),
        List.of(column.equals("region") ? 0 : 1),
        List.of(passage.bits()));
  }

  private String run(String key, Map<String, RowsTaken> reads, String to, ColumnOrigins says) {
    flow.nextColumns = says;
    return flow.plan(key, reads, to);
  }

  private void loadOrders(int day, String column) {
    String path = "orders/" + day;
    run(path, Map.of("total", UNKNOWN_ROWS), path, record(giving(column, Passage.TESTED)));
  }

  /** Replaces {@code spent} with that of the orders. */
  private String update(int days) {
    Map<String, RowsTaken> reads = new HashMap<>(Map.of("total", CHANGED_ROWS));
    IntStream.rangeClosed(1, days).forEach(day -> reads.put("orders/" + day, UNKNOWN_ROWS));
    return run(
        "update/" + days,
        reads,
        "total",
        record(giving("spent", Passage.TESTED), giving("region", Passage.UNTOUCHED, "total")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"appended", "upserted", "staged", "filtered"})
  void aTableMayChangeInAnyWayBetweenItsUseAndItsUpdate(String how) {
    RowsTaken kept = List.of("appended", "staged").contains(how) ? ALL_ROWS : SOME_ROWS;
    for (int day = 1; day <= 3; day++) {
      loadOrders(day, "region");
      if (List.of("staged", "filtered").contains(how)) {
        flow.plan("stage/" + day, Map.of("total", kept), "staged/" + day);
        assertThat(flow.plan("copy/" + day, Map.of("staged/" + day, ALL_ROWS), "total"))
            .isEqualTo(DONE);
      } else {
        assertThat(flow.plan("new/" + day, Map.of("total", kept), "total")).isEqualTo(DONE);
      }

      assertThat(update(day)).isEqualTo(DONE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"region", "spent"})
  void aSnapshotAndTheReceiptsKeepTheRecords(String column) {
    byte[] backup = flow.rig.core.snapshot();
    loadOrders(1, column);
    flow.plan("direct", Map.of("total", CHANGED_ROWS), "total");
    flow.restoreLog(backup);
    flow.rig.restartFrom(flow.rig.core.snapshot());

    assertThat(update(1)).contains(column.equals("region") ? DONE : "would lose rows");
  }

  @Test
  void theOldestRecordsMakeRoomAndTheirResultsAreThenGuardedAsUnknown() {
    loadOrders(1, "region");
    flow.plan("direct", Map.of("total", CHANGED_ROWS), "total");
    var wide =
        new ColumnOrigins(IntStream.rangeClosed(1, 4000).boxed().toList(), List.of(), List.of());
    for (int job = 0; job < 400; job++) {
      run("wide/" + job, Map.of("total", SOME_ROWS), "wide", wide);
    }

    assertThat(flow.rig.core.snapshot()).hasSizeBetween(4_000_000, 5_000_000);
    assertThat(update(1)).contains("would lose rows");
  }

  @Test
  void aWayThatLeadsToNoColumnIsNoRecord() {
    ColumnOrigins sound = record(giving("spent", Passage.UNKNOWN, "total"));
    assertThat(LoggedColumns.of(sound).orElseThrow().getSerializedSize())
        .isLessThan((int) sound.loggedBytes());

    assertThat(LoggedColumns.of(new ColumnOrigins(List.of(1), List.of(), sound.sources())))
        .isEmpty();
  }
}
