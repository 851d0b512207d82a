package dev.mayfly.benchmarks.fullsize;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.benchmarks.pool.ClickFiles;
import dev.mayfly.benchmarks.pool.DailyClicks;
import dev.mayfly.benchmarks.pool.Dimension;
import dev.mayfly.benchmarks.pool.Format;
import dev.mayfly.benchmarks.pool.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TotalsTest {
  @TempDir Path folder;

  @Test
  void aWorkersShareHasAsManyKeysAsFreshDataWould() {
    ClickFiles share =
        ClickFiles.sized(Format.CSV, Dimension.BILLING, 13_300_000_000L, 250_000_000);
    assertThat(new Totals(Shape.NIGHTLY, share).rows()).isBetween(5_450_000, 5_750_000);
  }

  @Test
  void onlyTheTotalsOfTheServedBytesPass() throws IOException {
    ClickFiles clicks = new ClickFiles(Format.CSV, Dimension.BILLING, 3, 2);
    Totals totals = new Totals(Shape.TINY, clicks);
    List<String> right = groupByHand(clicks);
    assertThat(check(totals, right)).isEqualTo(200);

    List<String> missing = right.subList(1, right.size());
    for (String first : List.of(right.getLast(), right.getFirst() + "0", "200,1,1")) {
      List<String> wrong = new ArrayList<>(missing);
      wrong.add(first);
      assertThatThrownBy(() -> check(totals, wrong)).hasMessageContaining("WRONG ANSWER");
    }
    assertThatThrownBy(() -> check(totals, missing)).hasMessageContaining("199 rows, not 200");
  }

  @Test
  void eachDailyFolderHasOnlyItsOwnDayAndRowsOfItsOwn() throws IOException {
    DailyClicks all = new DailyClicks(1, 2, 9, 0, 9);
    DailyClicks week = all.window(2, 7);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    all.send(
        17, 0, all.size(17), ByteBuffer.allocate(Table.SCRATCH_BYTES), Channels.newChannel(text));

    assertThat(Table.at(all.key(17))).contains(all);
    assertThat(all.key(17)).isEqualTo(week.key(13)).contains("/dt=" + all.date(8) + "/");
    assertThat(
            text.toString(StandardCharsets.US_ASCII)
                .lines()
                .skip(1)
                .map(line -> Long.parseLong(line.split(",", 2)[0]) / 86_400_000))
        .containsOnly(all.date(8).toEpochDay());
    assertThat(check(new Totals(Shape.TINY, week), groupByHand(week))).isEqualTo(200);
    assertThat(groupByHand(week)).isNotEqualTo(groupByHand(all.window(1, 7)));
  }

  private int check(Totals totals, List<String> rows) throws IOException {
    String text = "bucket,clicks,bytes\n" + String.join("\n", rows);
    return totals.check(List.of(Files.writeString(folder.resolve("result.csv"), text)));
  }

  private static List<String> groupByHand(Table clicks) throws IOException {
    Map<Long, long[]> groups = new TreeMap<>();
    for (int file = 0; file < clicks.files(); file++) {
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      clicks.send(
          file,
          0,
          clicks.size(file),
          ByteBuffer.allocate(Table.SCRATCH_BYTES),
          Channels.newChannel(text));
      for (String line : text.toString(StandardCharsets.US_ASCII).lines().skip(1).toList()) {
        String[] row = line.split(",", -1);
        long[] sums = groups.computeIfAbsent(Long.parseLong(row[5]) % 200, _ -> new long[2]);
        sums[0]++;
        sums[1] += Long.parseLong(row[4]);
      }
    }
    return groups.entrySet().stream()
        .map(group -> group.getKey() + "," + group.getValue()[0] + "," + group.getValue()[1])
        .toList();
  }
}
