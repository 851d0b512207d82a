package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.MaterializedView;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableWrite;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever happens to its tables, a view equals its query, and reads only the days that changed.
 */
class RefreshModelTest {
  private static final int SEEDS = Integer.getInteger("mayfly.refreshSeeds", 1);
  private static final int ACCOUNTS = 12;
  private static final String COLUMNS =
      "ts BIGINT, account BIGINT, who BIGINT, url VARCHAR, bytes INTEGER, ms DOUBLE, code VARCHAR,"
          + " day DATE";
  private static final String JOINED = " FROM clicks JOIN billing USING (account) ";
  private static final String WINDOW = "WHERE day >= current_date - INTERVAL '3' DAY ";
  private static final List<String> QUERIES =
      List.of(
          "SELECT account, ts / 86400000 AS d, count(*), sum(bytes), sum(bytes * rate)"
              + JOINED
              + "GROUP BY account, d",
          "SELECT plan, count(*), sum(bytes * rate * 2), count(DISTINCT who), count(DISTINCT url)"
              + JOINED
              + WINDOW
              + "GROUP BY plan",
          "SELECT avg(bytes), sum(ms), avg(ms), var_samp(bytes), min(url), max(ms),"
              + " approx_count_distinct(url)"
              + JOINED
              + WINDOW,
          "SELECT day, sum(rate), avg(share), var_pop(rate), count(plan), max(plan) FROM clicks"
              + " LEFT JOIN billing USING (account) GROUP BY day",
          "SELECT url, count(DISTINCT who), count(DISTINCT code), sum(ms) FROM clicks "
              + WINDOW
              + "AND bytes > 20 GROUP BY url",
          "SELECT plan, sum(bytes)"
              + JOINED
              + "WHERE day > (SELECT max(day) FROM clicks) - INTERVAL '3' DAY GROUP BY plan",
          "SELECT sum(CASE WHEN plan = 'p1' THEN bytes ELSE 0 END), avg(ms) FILTER (WHERE rate >"
              + " 1), count(*) FILTER (WHERE bytes > 50 AND plan = 'p0')"
              + JOINED,
          "SELECT plan, CAST(code AS INTEGER) % 3, sum(CAST(code AS INTEGER)), sum(CAST(code AS"
              + " INTEGER) * rate)"
              + JOINED
              + "GROUP BY 1, 2",
          "SELECT plan, url, sum(bytes), count(DISTINCT who)"
              + JOINED
              + "GROUP BY ROLLUP (plan, url)",
          "SELECT ts, url, bytes * rate" + JOINED + WINDOW + "AND bytes % 4 = 0",
          "SELECT account, sum(bytes) AS b FROM clicks WHERE account IN (SELECT account FROM"
              + " billing WHERE rate > 1) GROUP BY 1 ORDER BY b DESC, 1 LIMIT 3",
          "SELECT piece, count(*), max(ms) FROM clicks CROSS JOIN UNNEST(split(url, '/')) AS t"
              + " (piece) GROUP BY piece HAVING count(*) > 1",
          "SELECT ms * 0, median(bytes), element_at(max(bytes, 3), 2) FROM clicks GROUP BY 1",
          "SELECT a.plan, b.plan AS other, sum(bytes * a.rate) FROM billing a, clicks c, billing b"
              + " WHERE a.account = c.account AND b.account = c.who % 12 GROUP BY 1, 2");

  private enum Event {
    NEW_DAY,
    LATE_FILE,
    CORRECTION,
    DELETE,
    COMPACTION,
    NEW_PRICES,
    NEW_COLUMNS,
    WINDOW_MOVES,
    LOST_PART,
    OTHER_ZONE,
    OTHER_RELEASE,
    NOTHING
  }

  private final ViewLake views = new ViewLake();
  private final Lake lake = views.lake;
  private final List<LocalDate> days = new ArrayList<>();

  /** The days that the next refresh has reason to read. */
  private final Set<LocalDate> changed = new HashSet<>();

  private Random random;
  private boolean raw;
  private int names;

  static IntStream seeds() {
    return IntStream.range(0, SEEDS * QUERIES.size());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aViewEqualsItsQueryAfterEachNight(int seed) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    String sql = QUERIES.get(seed % QUERIES.size());
    raw = (seed % QUERIES.size() + seed / QUERIES.size()) % 2 == 0;
    views.tester = views.tester.withFaults(seed);
    views.costs = random.nextInt(3) == 0 ? Costs.AS_IF_LARGE : Costs.CLOUD;
    views.tuning = random.nextBoolean() ? Tuning.AUTOMATIC : new Tuning(2_000, random.nextInt(4));
    views.declare("billing", "account BIGINT, plan VARCHAR, rate DECIMAL(8,4), share DOUBLE");
    if (raw) {
      views.declare("clicks", COLUMNS);
    } else {
      lake.create("clicks", COLUMNS, "day");
      lake.mergeOnRead("clicks", seed % 4 < 2);
    }
    ViewLake.View view = views.view(sql);
    for (Event event :
        List.of(Event.NEW_PRICES, Event.NEW_DAY, Event.NEW_DAY, Event.NEW_DAY, Event.NEW_DAY)) {
      apply(event, view);
    }
    view.refresh();
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    events.add(Event.NEW_DAY);
    Collections.shuffle(events, random);
    for (Event event : events) {
      changed.clear();
      apply(event, view);
      MaterializedView.Refresh refresh = view.refresh();
      String night = event + " in " + events + " for " + sql + ": " + refresh.uses();
      assertThat(refresh.changesNothing() || event != Event.NOTHING).as(night).isTrue();
      LocalDate oldest =
          sql.contains(WINDOW)
              ? LocalDate.ofInstant(views.now, views.zone).minusDays(3)
              : LocalDate.MIN;
      for (LocalDate day : days) {
        assertThat(filesOf(day).stream().anyMatch(views.read::contains))
            .as("whether %s is read after %s", day, night)
            .isEqualTo(changed.contains(day) && !day.isBefore(oldest));
      }
    }
  }

  private void apply(Event event, ViewLake.View view) throws IOException {
    LocalDate day =
        days.isEmpty() ? LocalDate.of(2027, 1, 1) : days.get(random.nextInt(days.size()));
    String ofDay = "day = DATE '" + day + "'";
    switch (event) {
      case NEW_DAY -> {
        days.add(days.isEmpty() ? day : LocalDate.ofInstant(views.now, ZoneOffset.UTC).plusDays(1));
        views.now = days.getLast().atTime(23, 0).toInstant(ZoneOffset.UTC);
        add(days.getLast(), clicks());
      }
      case LATE_FILE -> add(day, clicks());
      case CORRECTION -> {
        changed.add(day);
        if (raw) {
          // Its name and its size stay the same.
          views.put(
              filesOf(day).getFirst(),
              text(filesOf(day).getFirst()).replace("/1", "/2").replace(",5,", ",6,"));
        } else {
          lake.commit("clicks", lake.deleting("clicks", ofDay + " AND who % 3 = 0"));
        }
      }
      case DELETE -> {
        days.remove(day);
        if (raw) {
          lake.store.delete(filesOf(day));
        } else {
          lake.commit("clicks", lake.deleting("clicks", ofDay));
        }
      }
      case COMPACTION -> compact(day, ofDay);
      case NEW_PRICES -> views.put("billing/all.csv", billing());
      case NEW_COLUMNS -> {
        changed.addAll(days);
        if (raw) {
          views.declare("clicks", COLUMNS.replace("bytes INTEGER", "bytes BIGINT"));
        } else {
          // The same files and names now give other values.
          lake.alter("clicks", new TableChange.RenameColumn("ms", "old"));
          lake.alter(
              "clicks", new TableChange.AddColumn(new TableColumn("ms", Type.DOUBLE, false, null)));
          lake.alter("clicks", new TableChange.DropColumn("old"));
        }
      }
      case WINDOW_MOVES -> views.now = views.now.plus(Duration.ofDays(1));
      case LOST_PART -> {
        lake.store.delete(List.of(view.cached.get(random.nextInt(view.cached.size()))));
        apply(Event.NEW_DAY, view);
        changed.addAll(days);
      }
      case OTHER_ZONE -> {
        views.zone = ZoneId.of("Europe/Oslo");
        changed.addAll(days);
      }
      case OTHER_RELEASE -> {
        views.release = "second";
        changed.addAll(days);
      }
      case NOTHING -> views.now = views.now.plusSeconds(1);
    }
  }

  private void compact(LocalDate day, String ofDay) throws IOException {
    if (raw) {
      StringBuilder all = new StringBuilder();
      for (String key : filesOf(day)) {
        all.append(text(key).split("\n", 2)[1]);
      }
      lake.store.delete(filesOf(day));
      add(day, all.toString());
    } else {
      changed.add(day);
      lake.commit(
          "clicks",
          lake.plan(
              TableWrite.overwritePartitions(lake.table("clicks")),
              lake.query("SELECT * FROM clicks WHERE " + ofDay)));
    }
  }

  private String text(String key) throws IOException {
    return new String(lake.store.get(key), StandardCharsets.UTF_8);
  }

  private List<String> filesOf(LocalDate day) throws IOException {
    return raw
        ? views.keys("clicks/day=" + day)
        : lake.files("SELECT * FROM clicks WHERE day = DATE '" + day + "'");
  }

  private void add(LocalDate day, String rows) throws IOException {
    changed.add(day);
    String folder = raw ? "clicks" : "load" + names;
    views.put(
        folder + "/day=" + day + "/" + names++ + ".csv",
        "ts,account,who,url,bytes,ms,code\n" + rows);
    if (!raw) {
      views.declare(folder, COLUMNS);
      String columns = String.join(", ", Plans.names(lake.table("clicks").schema()));
      lake.commit(
          "clicks",
          lake.plan(
              TableWrite.append(lake.table("clicks")),
              views.query("SELECT " + columns + " FROM " + folder)));
    }
  }

  /** Billing never has the last account, whose codes are no numbers. */
  private String clicks() {
    StringBuilder rows = new StringBuilder();
    for (int row = 0; row < 40; row++) {
      int account = random.nextInt(ACCOUNTS + 1);
      rows.append(
              String.join(
                  ",",
                  "" + random.nextInt(200_000_000),
                  orNull(account),
                  orNull(random.nextInt(9) * 30_001),
                  "a/" + random.nextInt(5),
                  orNull(random.nextInt(100)),
                  orNull(random.nextGaussian() * Math.pow(10, random.nextInt(12))),
                  account == ACCOUNTS ? "none" : "" + random.nextInt(7)))
          .append('\n');
    }
    return rows.toString();
  }

  /** Some accounts have no row, and some have two. */
  private String billing() {
    StringBuilder rows = new StringBuilder("account,plan,rate,share\n");
    for (int row = 0; row < ACCOUNTS; row++) {
      rows.append(
              String.join(
                  ",",
                  "" + random.nextInt(ACCOUNTS),
                  "p" + random.nextInt(3),
                  orNull(random.nextInt(300) / 100.0),
                  "" + random.nextInt(10) / 10.0))
          .append('\n');
    }
    return rows.toString();
  }

  private String orNull(Object value) {
    return random.nextInt(10) == 0 ? "" : value.toString();
  }
}
