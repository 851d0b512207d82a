package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.operators.aggregate.PartialAggregation;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.Contents;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.GroupSketch;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.exchange.Read;
import dev.mayfly.operators.exchange.Share;
import dev.mayfly.operators.exchange.StoredSegment;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.operators.planner.LastRewrite;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.reuse.Reuse;
import dev.mayfly.operators.reuse.StoredParts;
import dev.mayfly.operators.table.TableSink;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plans the main job through all its rounds from sizes alone, and counts the requests besides
 * input. The sizes are those that the full-size benchmark measures, and a split has added a small
 * segment for seven workers in eight.
 */
final class RequestBudgetTest {
  private static final long FILE_BYTES = 2_700_000_000L;
  private static final double GROUPS = 7e6;
  private static final double BYTES_PER_GROUP = 4;
  private static final double SPLIT_PIECE_BYTES = 120e6;
  private static final int CHECKPOINT_WRITES = 16;
  private static final int PART_BYTES = 16 << 20;
  private static final GroupSketch ALL_GROUPS = new GroupSketch();

  static {
    ALL_GROUPS.add(new SplittableRandom(1).longs((long) GROUPS).toArray(), (int) GROUPS);
  }

  private final List<List<Segment>> written = new ArrayList<>();
  private final Map<Segment, byte[]> notes = new HashMap<>();
  private long requests;

  private record Sized(long bytes, int slots, Speeds speeds, int firstDay, String format)
      implements Catalog {
    Sized(long bytes, int slots, Speeds speeds) {
      this(bytes, slots, speeds, 0, "csv");
    }

    Sized(long bytes, int slots) {
      this(bytes, slots, Speeds.CLOUD);
    }

    @Override
    public List<InputFile> resolve(String location) {
      return location.equals("billing/")
          ? List.of(new InputFile("billing/a.csv", 30_000_000, "tag"))
          : LongStream.range(0, bytes / FILE_BYTES)
              .mapToObj(
                  file ->
                      new InputFile(
                          "clicks/day=" + (firstDay + file % 7) + "/" + file / 7 + "." + format,
                          FILE_BYTES,
                          "tag"))
              .toList();
    }

    @Override
    public InputStream read(InputFile file, long offset, long length) {
      throw new AssertionError("Planning reads no data");
    }
  }

  /** A scan has a task for each worker, unless their requests would take longer than they save. */
  @ParameterizedTest(name = "{0} GB on {1} workers")
  @CsvSource({
    "100, 256, 256",
    "448, 256, 256",
    "3600, 256, 256",
    "40000, 256, 256",
    "100, 1000, 1000",
    "4000, 1000, 1000",
    "100, 3000, 1256",
    "4000, 3000, 3000",
    "40000, 3000, 3000",
    "40000, 10000, 10000",
    "80000, 30000, 30000"
  })
  void aWorkerMakesAtMostFiftyRequests(long gigabytes, int workers, int scanners) throws Exception {
    Path file = Path.of(System.getProperty("mayfly.home"), "examples/sql/nightly.sql");
    Output job = new Output(Sql.compile(Files.readString(file)), "csv");
    List<TaskGraph.Stage> stages =
        runAll(Planner.plan(job, new Sized(gigabytes * 1_000_000_000, workers)));

    assertThat(stages.get(1).tasks()).hasSize(scanners);
    assertThat(stages.getLast().name()).endsWith("partitioned join, aggregate, write");
    assertThat(requests).isLessThanOrEqualTo(50L * workers);
  }

  @Test
  void theLastLevelOfMergersAndItsReadersArePlannedInOneRound() throws Exception {
    Path file = Path.of(System.getProperty("mayfly.home"), "examples/sql/nightly.sql");
    Output job = new Output(Sql.compile(Files.readString(file)), "csv");

    List<TaskGraph.Stage> stages = runAll(Planner.plan(job, new Sized(448_000_000_000L, 256)));

    assertThat(stages.get(stages.size() - 2).name()).startsWith("merge (");
    assertThat(stages.getLast().inputs()).contains(stages.size() - 2);
  }

  @ParameterizedTest(name = "{0} GB of {1}: {2}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          40000 | csv | SELECT account, count(*) FROM clicks GROUP BY account | 1024
          40000 | csv | SELECT url FROM clicks WHERE account = 7 | 1024
          40000 | csv | SELECT account, tier, count(*) FROM clicks JOIN billing USING (account) GROUP BY account, tier | 1024
          2000 | csv | SELECT account, count(*) FROM clicks GROUP BY account | 0
          40000 | csv.gz | SELECT account, count(*) FROM clicks GROUP BY account | 0
          40000 | csv | SELECT url FROM clicks | 0
          """)
  void onlyALongScanThatWaitsForItsLinkAsksForSmallWorkers(
      long gigabytes, String format, String query, int memoryMb) throws Exception {
    String sql =
        """
        CREATE EXTERNAL TABLE clicks (account BIGINT, url VARCHAR) LOCATION 'clicks/';
        CREATE EXTERNAL TABLE billing (account BIGINT, tier VARCHAR) LOCATION 'billing/';
        """;
    Catalog files = new Sized(gigabytes * 1_000_000_000, 3000, Speeds.CLOUD, 0, format);
    TaskGraph job = Planner.plan(new Output(Sql.compile(sql + query), "csv"), files);

    assertThat(query.contains("GROUP") ? runAll(job) : job.stages())
        .extracting(TaskGraph.Stage::memoryMb)
        .containsOnly(memoryMb);
  }

  @Test
  void eachNightOfAViewIsAsWideAndAsThriftyAsThePlainJob() throws Exception {
    String sql =
        Files.readString(Path.of(System.getProperty("mayfly.home"), "examples/sql/nightly.sql"));
    StoredParts stored = StoredParts.NONE;
    for (int night = 0; night < 2; night++) {
      StoredParts earlier = stored;
      List<Reuse> planned = new ArrayList<>();
      LastRewrite reusing =
          (plan, inputs) -> {
            planned.add(new Reuse(plan, inputs, earlier, "", false));
            var files = new TableSink.Spec(plan.schema(), OutputFormat.parse("csv"), Map.of());
            return new LastRewrite.Result(planned.getLast().plan(), new Destination.Files(files));
          };
      Catalog week = new Sized(7 * 2116 * FILE_BYTES, 3000, Speeds.CLOUD, night, "csv");
      List<TaskGraph.Stage> stages =
          runAll(
              Planner.planRewriting(
                  Stream.of(new Output(Sql.compile(sql), "csv")), reusing, week, Costs.CLOUD));

      assertThat(planned.getLast().uses().getFirst().read()).isEqualTo(night == 0 ? 7 : 1);
      assertThat(stages.get(1).tasks()).hasSize(3000);
      assertThat(stages.getLast().name())
          .endsWith("store parts, partitioned join, aggregate, write");
      assertThat(stages.getLast().tasks()).hasSizeGreaterThanOrEqualTo(32);
      assertThat(stages)
          .noneMatch(stage -> stage.tasks().size() == 1 && !(stage.code() instanceof PlanningTask));
      assertThat(requests).isLessThanOrEqualTo(50L * 3000);
      for (TaskGraph.Task task : stages.getLast().tasks()) {
        write(
            stages.get(1),
            Share.decode(task.payload()).buckets(),
            GROUPS / stages.getLast().tasks().size());
      }
      stored =
          planned.getLast().parts().with(written.getLast().stream().map(this::asPart).toList());
      assertThat(stored.segments()).hasSameSizeAs(stages.getLast().tasks());
    }
  }

  private StoredSegment asPart(Segment segment) {
    StoredObject object = segment.object();
    return new StoredSegment(
        object.key() + "." + PartKeeper.extension(0),
        object.size(),
        0,
        object.rows(),
        notes.get(segment));
  }

  private List<TaskGraph.Stage> runAll(TaskGraph job) throws Exception {
    written.clear();
    requests = 0;
    List<TaskGraph.Stage> stages = new ArrayList<>(job.stages());

    for (int index = 0; index < stages.size(); index++) {
      TaskGraph.Stage stage = stages.get(index);
      written.add(new ArrayList<>());
      requests += (long) stage.tasks().size() * (1 + stage.inputs().size());
      if (stage.code() instanceof PlanningTask planning) {
        planning.restore(contextOf(stage));
        stages.addAll(planning.stages());
      } else {
        run(stage);
      }
    }
    return stages;
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 10_000, 30_000})
  void aScanThatWaitsForASmallTableMakesItsWidthKnownAndFillsEverySlot(int slots) throws Exception {
    String sql =
        """
        CREATE EXTERNAL TABLE clicks (account BIGINT, url VARCHAR) LOCATION 'clicks/';
        CREATE EXTERNAL TABLE billing (account BIGINT, tier VARCHAR) LOCATION 'billing/';
        SELECT tier, url FROM clicks JOIN billing USING (account)
        """;
    TaskGraph job =
        Planner.plan(new Output(Sql.compile(sql), "csv"), new Sized(slots * FILE_BYTES, slots));

    assertThat(job.stages()).allMatch(stage -> stage.tasks().size() < 256);
    assertThat(((PlanningTask) job.stages().getLast().code()).expectedWidth()).isEqualTo(slots);
    assertThat(runAll(job).getLast().tasks())
        .hasSize(slots)
        .hasSizeLessThan(PlanningTask.MOST_TASKS);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 643", "1, 0.1, 300", "1, 0.001, 20", "200, 0.01, 3000"})
  void aBusyClusterGetsNoTinyTasksThatWouldWaitInLine(int files, double share, int tasks)
      throws Exception {
    String sql = "CREATE EXTERNAL TABLE c (url VARCHAR) LOCATION 'clicks/'; SELECT url FROM c";
    // Requests are so cheap that only the other jobs limit the tasks.
    var speeds = new Speeds(78e6, Double.POSITIVE_INFINITY, 1e6, 1e6, Duration.ZERO, share);
    Catalog busy = new Sized(files * FILE_BYTES, 3000, speeds);
    assertThat(Planner.plan(new Output(Sql.compile(sql), "csv"), busy).stages().getFirst().tasks())
        .hasSize(tasks);
  }

  @ParameterizedTest
  @CsvSource({"1, 32", "0.25, 8", "0.01, 1"})
  void aSmallExchangeGetsNoMoreReadersThanCanRunAtOnce(double share, int readers) throws Exception {
    String sql =
        "CREATE EXTERNAL TABLE c (url VARCHAR, a INT, b INT, c INT, d INT, e INT) LOCATION"
            + " 'clicks/'; SELECT url, count(*) FROM c GROUP BY url";
    var speeds = new Speeds(78e6, Double.POSITIVE_INFINITY, 4400, 2800, Duration.ZERO, share);
    Catalog busy = new Sized(FILE_BYTES, 32, speeds);
    assertThat(Planner.plan(new Output(Sql.compile(sql), "csv"), busy).stages().getLast().tasks())
        .hasSize(readers);
  }

  private void run(TaskGraph.Stage stage) throws Exception {
    for (int index = 0; index < stage.tasks().size(); index++) {
      TaskGraph.Task task = stage.tasks().get(index);
      if (stage.name().startsWith("scan billing/")) {
        write(stage, Buckets.ALL, 1e6 / stage.tasks().size());
      } else if (stage.name().startsWith("scan clicks/") && stage.name().endsWith("write")) {
        requests++;
      } else if (stage.name().startsWith("scan clicks/")) {
        requests += CHECKPOINT_WRITES;
        write(stage, Buckets.ALL, groupsIn((double) task.weight()));
        if (index % 8 != 0) {
          write(stage, Buckets.ALL, groupsIn(Math.min(SPLIT_PIECE_BYTES, (double) task.weight())));
        }
      } else {
        read(stage, Share.decode(task.payload()));
      }
    }
  }

  private void read(TaskGraph.Stage stage, Share share) throws ReflectiveOperationException {
    requests += share.reads().size();
    for (int input : stage.inputs()) {
      List<Contents> listed =
          written.get(input).stream()
              .map(each -> new Contents(each.object(), ByteBuffer.wrap(notes.get(each))))
              .toList();
      requests += Read.of(listed, share.buckets()).size();
    }
    if (stage.name().endsWith("write")) {
      requests++;
      return;
    }
    Buckets range = share.buckets();
    double rows = (double) share.reads().stream().mapToLong(Read::length).sum() / BYTES_PER_GROUP;
    write(stage, range, Math.min(rows, GROUPS * (range.to() - range.from()) / range.count()));
  }

  /** Fitted to skewed clicks: 5.6 million groups in 13.3 GB. */
  private static double groupsIn(double bytes) {
    return GROUPS * (1 - Math.exp(-1.6 * Math.pow(bytes / 13.3e9, 0.7)));
  }

  private void write(TaskGraph.Stage stage, Buckets range, double rows)
      throws ReflectiveOperationException {
    Buckets own = range.covering(writerOf(stage).buckets());
    int[] bucketBytes = new int[own.count()];
    Arrays.fill(
        bucketBytes,
        own.from(),
        own.to(),
        (int) (rows * BYTES_PER_GROUP) / (own.to() - own.from()));
    int[] bucketRows =
        Arrays.stream(bucketBytes).map(each -> (int) (each / BYTES_PER_GROUP)).toArray();
    long bytes = Arrays.stream(bucketBytes).sum();
    Segment segment =
        new Segment(new StoredObject(notes.size() + ".rows", bytes, 0, (long) rows), 0);
    notes.put(segment, Contents.encode((long) (40 * rows), ALL_GROUPS, bucketBytes, bucketRows));
    written.getLast().add(segment);
    requests += bytes <= PART_BYTES ? 1 : 2 + Math.ceilDiv(bytes, PART_BYTES);
  }

  private static ExchangeWriter.Spec writerOf(TaskGraph.Stage stage)
      throws ReflectiveOperationException {
    Field field = PipelineTask.class.getDeclaredField("sinkSpec");
    field.setAccessible(true);
    Object sink = field.get(stage.code());
    return (ExchangeWriter.Spec)
        (sink instanceof PartialAggregation.Spec partial ? partial.next() : sink);
  }

  private TaskContext contextOf(TaskGraph.Stage stage) {
    InvocationHandler measures =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "input" -> written.get(stage.inputs().get((int) arguments[0]));
              case "note" -> ByteBuffer.wrap(notes.get((Segment) arguments[0]));
              case "speeds" -> Speeds.CLOUD;
              case "memoryBudget" -> 900L << 20;
              default -> throw new AssertionError("Planning needs no " + method.getName());
            };
    Class<?>[] types = {TaskContext.class};
    return (TaskContext) Proxy.newProxyInstance(getClass().getClassLoader(), types, measures);
  }
}
