package dev.mayfly.operators.planner.stages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.Contents;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.GroupSketch;
import dev.mayfly.operators.exchange.Read;
import dev.mayfly.operators.exchange.Share;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Levels;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The task that plans an exchange's readers holds all their payloads, in a worker of 2 GB. */
final class LargeExchangeTest {
  private static final int BUCKETS = 256;
  private static final int SAMPLE = 2000;

  @ParameterizedTest(name = "{0} TB, for a join: {1}, readers asked for: {2}")
  @CsvSource({"10, true, 0", "40, true, 0", "40, false, 0", "40, false, 256", "80, false, 0"})
  void itsPayloadsTakeUnder400Megabytes(double terabytes, boolean joins, int tasks)
      throws IOException {
    double bytes = terabytes * 1e12;
    double segments = bytes / ExchangeWriter.SEGMENT_BYTES;
    var load = new Levels.Load(segments, segments, BUCKETS, bytes, bytes / 50, bytes / 50, false);
    var readers =
        new Levels.Readers(tasks, false, 1.6e9, joins ? new Levels.Table(260e6, 50e6) : null);

    Levels.Step step =
        new Levels(Costs.CLOUD, 3000, 100 << 20, Double.POSITIVE_INFINITY)
            .next(load, readers, tasks > 0 ? BUCKETS : Buckets.MOST);

    assertThat(load.reads(step.ranges()) * bytesPerRead()).as("%s", step).isLessThan(400e6);
    assertThat(step.ranges() * step.groups()).as("%s", step).isGreaterThan(1000);
    assertThat(step.seconds()).isFinite();
  }

  private static double bytesPerRead() throws IOException {
    List<Contents> segments = madeUp(SAMPLE);
    Buckets range = new Buckets(64, 72, BUCKETS);
    List<Read> listed = new ArrayList<>();
    double bytes = 0;
    for (TaskGraph.Task task : new Measured(segments).tasks(List.of(range), 2, Costs.CLOUD)) {
      listed.addAll(Share.decode(task.payload()).reads());
      bytes += task.payload().length;
    }
    assertThat(listed).isEqualTo(Read.of(segments, range));
    return bytes / SAMPLE;
  }

  /** Each attempt has written ten. */
  static List<Contents> madeUp(int count) {
    Random random = new Random(76);
    List<Contents> segments = new ArrayList<>();
    String folder = "";
    for (int number = 0; number < count; number++) {
      if (number % 10 == 0) {
        folder = "_mayfly/jobs/5f0c2a9be417d3a8/%d-%x/".formatted(number, random.nextLong());
      }
      int[] bytes = random.ints(BUCKETS, 400_000, 600_000).toArray();
      String key = folder + number % 10 + ".rows";
      segments.add(
          new Contents(
              new StoredObject(key, Arrays.stream(bytes).sum(), random.nextInt(), 0),
              ByteBuffer.wrap(Contents.encode(1L << 28, new GroupSketch(), bytes, bytes))));
    }
    return segments;
  }
}
