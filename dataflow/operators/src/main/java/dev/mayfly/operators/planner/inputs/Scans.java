package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.OtherScans;
import dev.mayfly.formats.RowFilter;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.parquet.NestedShape;
import dev.mayfly.operators.planner.estimates.Estimate;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.WholeTable;
import dev.mayfly.operators.table.BoundsFilter;
import dev.mayfly.operators.table.Head;
import dev.mayfly.operators.table.TableSource;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Pins a job's inputs on the client and divides them into tasks. It travels to later rounds of
 * planning with the tables' sizes, and with the tasks of only those scans that have yet to start.
 */
public final class Scans implements Sizes.Inputs, Serializable {
  private static final long serialVersionUID = 1;

  private static final long LEAST_TASK_BYTES = 4 << 20;

  /** A task holds its slot for about 0.3 s besides its reading, and reads this in 1.7 s. */
  private static final long THRIFTY_TASK_BYTES = 128 << 20;

  /** A later round can still plan so many. More slots than this get their share by splits. */
  private static final int MOST_TASKS = 30_000;

  private static final int FAR_MORE = 4;

  /**
   * The most bytes of payloads that are worth carrying to a later round in the hope of saving a
   * scan.
   */
  private static final long MOST_HELD_BACK = 32 << 20;

  /** One use of a table. */
  private static final class Use implements Serializable {
    private static final long serialVersionUID = 1;

    final int width;
    final long weight;
    final ArrayList<TaskGraph.Task> unstarted;
    final HashMap<String, NestedShape> shapes = new HashMap<>();

    /** Gives the shapes when the scans are pinned, since those of one table must agree. */
    final transient Supplier<Map<String, NestedShape>> survey;

    /** Whether its first rows show every column that it uses. Only a limit asks. */
    boolean showsEveryColumn;

    boolean isParquet;

    Use(List<TaskGraph.Task> tasks, Supplier<Map<String, NestedShape>> survey) {
      this.survey = survey;
      width = tasks.size();
      weight = tasks.stream().mapToLong(TaskGraph.Task::weight).sum();
      unstarted = new ArrayList<>(tasks);
    }

    /** Takes about this weight from the first task, unless that would leave no task at all. */
    Optional<TaskGraph.Task> takeFirst(long weight) {
      TaskGraph.Task task = unstarted.getFirst();
      TaskGraph.Task front = frontOf(task, weight);
      if (front.end() == task.end()) {
        return unstarted.size() == 1 ? Optional.empty() : Optional.of(unstarted.removeFirst());
      }
      unstarted.set(
          0,
          new TaskGraph.Task(
              front.end(), task.end(), task.weight() - weight, task.payload(), task.uncut()));
      return Optional.of(front);
    }

    /** The fronts of this many of the tasks, evenly spread. It takes nothing from them. */
    List<TaskGraph.Task> fronts(int count, long weightEach) {
      return IntStream.range(0, count)
          .mapToObj(index -> frontOf(unstarted.get(index * unstarted.size() / count), weightEach))
          .toList();
    }

    private static TaskGraph.Task frontOf(TaskGraph.Task task, long weight) {
      double part = (double) weight / (double) Math.max(1, task.weight());
      long span = task.end() - task.start();
      long length = Math.max(1, (long) (part * (double) span));
      return length >= span
          ? task
          : new TaskGraph.Task(task.start(), task.start() + length, weight, task.payload());
    }
  }

  /** One use of a table, which one flow reads, or several that each go on where the last ended. */
  public final class Reading implements WholeTable {
    private final Plan.Scan scan;
    private final OtherScans others;
    private final Use use;
    private final int result;

    private Reading(Plan.Scan scan, OtherScans others, Use use, int result) {
      this.result = result;
      this.scan = scan;
      this.others = others;
      this.use = use;
    }

    /** Starts the last flow, which is usually the only one. */
    public Flow rest() {
      return flow(others, false, use.width, () -> start(use)).scanning(this);
    }

    /** The same, but a task that ends early reads on until it has met every column. */
    public Flow restUntilColumnsAreMet() {
      return flow(others, true, use.width, () -> start(use)).scanning(this);
    }

    /** Whether the first rows show that no column is misspelled. The trial round must ask. */
    public boolean showsEveryColumn() {
      if (!pinned) {
        use.showsEveryColumn =
            previews.get(result).showsEveryColumn(format(others), files(scan).files());
      }
      return use.showsEveryColumn;
    }

    @Override
    public long weight() {
      return use.weight;
    }

    @Override
    public boolean isPlainText() {
      TableOptions options = TableOptions.parse(scan.options());
      return files(scan).files().stream()
          .map(file -> FileKind.of(file, options))
          .allMatch(
              kind ->
                  kind.syntax() != FileKind.Syntax.PARQUET
                      && kind.compression() == FileKind.Compression.NONE);
    }

    @Override
    public boolean isParquet() {
      return use.isParquet;
    }

    @Override
    public Flow beforehand() {
      return beforehand(scan);
    }

    @Override
    public Flow beforehand(Plan.Scan narrower) {
      return new Reading(narrower, others, use, result)
          .flow(others.ofSample(), false, use.width, () -> List.copyOf(use.unstarted));
    }

    @Override
    public Flow sample(int places, long weightEach) {
      // A compressed file can't be cut, so only a count of rows ends its task early.
      long rows = Math.ceilDiv(weightEach, Sizes.BYTES_PER_VALUE * scan.table().size());
      List<Type> types = scan.schema().types();
      return flow(others.ofSample(), false, places, () -> use.fronts(places, weightEach))
          .then(new Head.Spec(rows, 0, List.of()), Plans.concat(types, Head.PLACE))
          .project(Plans.identity(types))
          .unsplittable();
    }

    /** Whether far more than this weight is left, and a later round could start that. */
    public boolean canHoldBack(long weight) {
      return use.unstarted.stream().mapToLong(TaskGraph.Task::weight).sum() > FAR_MORE * weight
          && use.unstarted.stream().mapToLong(task -> task.payload().length).sum()
              <= MOST_HELD_BACK;
    }

    /** Starts a flow over the first of what is left. The scans must be pinned. */
    public Flow front(int tasks, long weightEach) {
      return flow(
          others,
          false,
          tasks,
          () ->
              Stream.generate(() -> use.takeFirst(weightEach))
                  .limit(tasks)
                  .flatMap(Optional::stream)
                  .toList());
    }

    private TableFormat format(OtherScans beside) {
      return new TableFormat(
          scan.location(),
          scan.table(),
          Plans.toArray(scan.columns()),
          TableOptions.parse(scan.options()),
          jsonPaths(scan),
          use.shapes,
          new BoundsFilter(
              scan.table(), ScanOptions.hidesRows(scan) ? List.of() : scan.conditions()),
          beside,
          ScanOptions.fieldIds(scan));
    }

    private Flow flow(
        OtherScans beside, boolean seeksColumns, int width, Supplier<List<TaskGraph.Task>> tasks) {
      return new Flow(
              new TableSource.Spec(format(beside), seeksColumns),
              scan.schema().types(),
              width,
              tasks,
              TableFiles.MIN_SPLIT)
          .named("scan " + scan.location());
    }
  }

  private final transient Listings listings;

  /** One for each of the job's results. */
  private final transient List<Previews> previews;

  private final transient Map<List<?>, TableFiles> tables = new HashMap<>();

  private final transient IdentityHashMap<Plan.Scan, Double> parts = new IdentityHashMap<>();
  private final long bytesPerTask;
  private final int slots;

  /** The job's share of the slots when it was submitted. Every round must plan by the same. */
  private final int atOnce;

  // A scan's hash differs between processes, and a resumed job's code must have the same bytes.
  private final LinkedHashMap<Plan.Scan, Long> estimates = new LinkedHashMap<>();
  private final LinkedHashMap<Plan.Scan, Estimate> rows = new LinkedHashMap<>();

  /** In the order in which every round meets them. */
  private final ArrayList<Use> uses = new ArrayList<>();

  private final LenientTables[] lenient;
  private final transient List<Plan.Scan> inOrder = new ArrayList<>();
  private boolean pinned;

  public Scans(Listings listings, List<Previews> previews, int slots, Tuning tuning) {
    this.previews = previews;
    lenient =
        IntStream.range(0, previews.size())
            .mapToObj(LenientTables::new)
            .toArray(LenientTables[]::new);
    this.listings = listings;
    this.bytesPerTask = tuning.bytesPerTask();
    this.slots = Math.max(1, slots);
    atOnce = (int) Math.ceil(this.slots * listings.speeds().share());
  }

  @Override
  public int slots() {
    return slots;
  }

  /** The scans of a union share the slots, so that they pass on no more than one scan would. */
  @Override
  public void giveSlots(Plan.Scan scan, double part) {
    if (!pinned) {
      parts.put(scan, part);
    }
  }

  @Override
  public long bytes(Plan.Scan scan) {
    return estimates.computeIfAbsent(
        scan,
        _ ->
            files(scan).estimatedBytes()
                * Math.max(1, scan.columns().size())
                / scan.table().size());
  }

  @Override
  public Estimate estimate(Plan.Scan scan) {
    return rows.computeIfAbsent(scan, _ -> listings.footers(scan).estimate(scan, files(scan)));
  }

  /** Finds the use of each scan that one round meets, given the number of its result. */
  public BiFunction<Integer, Plan.Scan, Reading> inOrder() {
    AtomicInteger met = new AtomicInteger();
    return (result, scan) -> {
      int number = met.getAndIncrement();
      if (!pinned) {
        inOrder.add(scan);
        var _ = bytes(scan);
        var _ = estimate(scan);
        lenient[result].note(scan, number, files(scan).files());
        uses.add(
            new Use(
                tasks(scan, Objects.requireNonNullElse(parts.remove(scan), 1.0)),
                previews.get(result).survey(scan, files(scan).files(), listings.files(scan))));
        TableOptions options = TableOptions.parse(scan.options());
        uses.getLast().isParquet =
            files(scan).files().stream()
                .allMatch(file -> FileKind.of(file, options).syntax() == FileKind.Syntax.PARQUET);
      }
      return new Reading(scan, lenient[result].othersOf(scan, number), uses.get(number), result);
    };
  }

  /** Call once a trial round has met every scan. */
  public List<Forecast.Input> inputs() {
    return inOrder.stream()
        .map(
            scan -> {
              List<InputFile> files = files(scan).files();
              return new Forecast.Input(
                  scan.location(),
                  files.stream().mapToLong(InputFile::count).sum(),
                  files.stream().mapToLong(InputFile::size).sum(),
                  files(scan).weight());
            })
        .toList();
  }

  private static Map<String, List<JsonPath>> jsonPaths(Plan.Scan scan) {
    Map<String, List<JsonPath>> parsed = new HashMap<>();
    scan.jsonPaths()
        .forEach(
            (column, paths) -> parsed.put(column, paths.stream().map(JsonPath::ofScan).toList()));
    return parsed;
  }

  /** Call once a trial round has met every scan. From then on, each can start only once. */
  public void pin() {
    uses.forEach(use -> use.shapes.putAll(use.survey.get()));
    pinned = true;
  }

  /** Whether a later round could start each of the scans that have not started. */
  public boolean canWait() {
    return uses.stream().allMatch(use -> use.unstarted.size() < PlanningTask.MOST_TASKS);
  }

  private List<TaskGraph.Task> start(Use use) {
    List<TaskGraph.Task> tasks = List.copyOf(use.unstarted);
    if (pinned) {
      use.unstarted.clear();
    }
    return tasks;
  }

  /** One long task for each slot, so that what the tasks pass on does not grow with the input. */
  private List<TaskGraph.Task> tasks(Plan.Scan scan, double part) {
    TableFiles files = files(scan);
    if (bytesPerTask == Tuning.TASK_PER_FILE) {
      return files.taskPerFile();
    }
    return bytesPerTask > 0
        ? files.tasks(bytesPerTask)
        : files.evenTasks(
            Math.clamp(Math.round(part * slots), 1, count(files)), () -> plainGroupBytes(scan));
  }

  private long plainGroupBytes(Plan.Scan scan) {
    listings.startFooters(scan);
    return listings.footers(scan).plainGroupBytes();
  }

  private int count(TableFiles files) {
    long wanted = Math.min(tasksWorthHaving(files.weight()), quickest(files.weight()));
    return Math.clamp(wanted, 1, Math.min(width(files), MOST_TASKS));
  }

  /**
   * Each task takes a read, a write and a later read from the store's rates. So the time is the
   * work divided by the tasks, plus their requests, which is least at this many.
   */
  private long quickest(long bytes) {
    Speeds speeds = listings.speeds();
    double requestSeconds = 2 / speeds.readsPerSecond() + 1 / speeds.writesPerSecond();
    return (long)
        Math.ceil(Math.sqrt((double) bytes / speeds.linkBytesPerSecond() / requestSeconds));
  }

  /** Small tasks save time only if they run at once, and other jobs may leave few slots. */
  @Override
  public long tasksWorthHaving(long bytes) {
    return Math.clamp(atOnce, bytes / THRIFTY_TASK_BYTES, bytes / LEAST_TASK_BYTES);
  }

  /** Workers beyond these would only wait for the store's request rate. */
  private int width(TableFiles files) {
    return Math.clamp(files.widest(listings.speeds()), 1, slots);
  }

  private TableFiles files(Plan.Scan scan) {
    return tables.computeIfAbsent(
        Arrays.asList(
            scan.location(), scan.options(), scan.table(), scan.conditions(), scan.index()),
        _ -> {
          TableOptions options = TableOptions.parse(scan.options());
          List<InputFile> all =
              listings.withTimes(
                  scan,
                  listings.files(scan).stream().filter(FolderFilters.of(scan, options)).toList());
          Predicate<InputFile> byFile = FolderFilters.byFile(scan, options).orElse(_ -> true);
          return TableFiles.of(
                  all.stream().filter(file -> file.run() != null || byFile.test(file)).toList(),
                  options)
              .readBy(slots);
        });
  }

  /** What a scan reads of every row. */
  public static TableFormat unfiltered(Plan.Scan scan) {
    return new TableFormat(
        scan.location(),
        scan.table(),
        Plans.toArray(scan.columns()),
        TableOptions.parse(scan.options()),
        jsonPaths(scan),
        Map.of(),
        new RowFilter.KeepsAll(),
        OtherScans.NONE);
  }
}
