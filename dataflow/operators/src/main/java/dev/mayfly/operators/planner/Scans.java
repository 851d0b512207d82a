package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.operators.table.BoundsFilter;
import dev.mayfly.operators.table.TableSource;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Pins a job's inputs on the client and divides them into tasks. It travels to later rounds of
 * planning with the tables' sizes, and with the tasks of only those scans that have yet to start.
 */
final class Scans implements Serializable {
  private static final long serialVersionUID = 1;

  private static final long LEAST_TASK_BYTES = 4 << 20;

  /** More slots than this get their share by splits. */
  private static final int MOST_TASKS = 4096;

  /** One use of a table. */
  private static final class Use implements Serializable {
    private static final long serialVersionUID = 1;

    final int width;
    final ArrayList<TaskGraph.Task> unstarted;

    Use(List<TaskGraph.Task> tasks) {
      width = tasks.size();
      unstarted = new ArrayList<>(tasks);
    }
  }

  private final transient Listings listings;
  private final transient Map<List<?>, TableFiles> tables = new HashMap<>();

  private final long bytesPerTask;
  private final int slots;
  private final HashMap<Plan.Scan, Long> estimates = new HashMap<>();

  /** In the order in which every round meets them. */
  private final ArrayList<Use> uses = new ArrayList<>();

  private final LenientTables lenient = new LenientTables();
  private boolean pinned;

  Scans(Listings listings, int slots, Tuning tuning) {
    this.listings = listings;
    this.bytesPerTask = tuning.bytesPerTask();
    this.slots = Math.max(1, slots);
  }

  int slots() {
    return slots;
  }

  /** Roughly what a scan yields, as bytes of text. */
  long bytes(Plan.Scan scan) {
    return estimates.computeIfAbsent(
        scan,
        _ ->
            files(scan).estimatedBytes()
                * Math.max(1, scan.columns().size())
                / scan.table().size());
  }

  /** Starts the flow of each scan that one round meets. */
  Function<Plan.Scan, Flow> inOrder() {
    AtomicInteger met = new AtomicInteger();
    return scan -> {
      if (!pinned) {
        var _ = bytes(scan);
        lenient.note(scan);
        uses.add(new Use(tasks(files(scan))));
      }
      Use use = uses.get(met.getAndIncrement());
      TableFormat format =
          new TableFormat(
              scan.location(),
              scan.table(),
              Plans.toArray(scan.columns()),
              TableOptions.parse(scan.options()),
              jsonPaths(scan),
              new BoundsFilter(scan.table(), scan.conditions()),
              lenient.othersOf(scan));
      return new Flow(
              new TableSource.Spec(format),
              scan.schema().types(),
              use.width,
              () -> start(use),
              TableFiles.MIN_SPLIT)
          .named("scan " + scan.location());
    };
  }

  private static Map<String, List<JsonPath>> jsonPaths(Plan.Scan scan) {
    Map<String, List<JsonPath>> parsed = new HashMap<>();
    scan.jsonPaths()
        .forEach(
            (column, paths) -> parsed.put(column, paths.stream().map(JsonPath::parse).toList()));
    return parsed;
  }

  /** Call once a trial round has met every scan. From then on, each can start only once. */
  void pin() {
    pinned = true;
  }

  /** Whether a later round could start each of the scans that have not started. */
  boolean canWait() {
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
  private List<TaskGraph.Task> tasks(TableFiles files) {
    if (bytesPerTask == Tuning.TASK_PER_FILE) {
      return files.taskPerFile();
    }
    return bytesPerTask > 0
        ? files.tasks(bytesPerTask)
        : files.evenTasks(
            Math.clamp(files.weight() / LEAST_TASK_BYTES, 1, Math.min(slots, MOST_TASKS)));
  }

  private TableFiles files(Plan.Scan scan) {
    return tables.computeIfAbsent(
        List.of(scan.location(), scan.options(), scan.table(), scan.conditions()),
        _ -> {
          TableOptions options = TableOptions.parse(scan.options());
          List<InputFile> all = listings.files(scan);
          return TableFiles.of(
                  all.stream().filter(FolderFilters.of(scan, options)).toList(), options)
              .readBy(slots);
        });
  }
}
