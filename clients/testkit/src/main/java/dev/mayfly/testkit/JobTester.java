package dev.mayfly.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskJob;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.worker.task.Sandbox;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Runs jobs on the calling thread, over files in memory.
 *
 * {@snippet :
 * JobTester tester = new JobTester().put("logs/a.csv", "account,url\n7,/home\n");
 * List<String> expected = tester.run(new ClickCount(), "logs/").sortedLines();
 * assertEquals(expected, tester.withFaults(1).run(new ClickCount(), "logs/").sortedLines());
 * }
 */
public final class JobTester {
  private static final int DEFAULT_SLOTS = 4;

  /** The heap of a worker with 2 GB. */
  private static final long DEFAULT_HEAP = 1600L << 20;

  private final ObjectStore store;
  private final int slots;
  private final long heap;
  private final Optional<Long> seed;

  /** Starts with no files and no faults. */
  public JobTester() {
    this(new MemoryStore());
  }

  /** Runs over the files of a store. */
  public JobTester(ObjectStore store) {
    this(
        store,
        DEFAULT_SLOTS,
        Math.min(DEFAULT_HEAP, Runtime.getRuntime().maxMemory()),
        Optional.empty());
  }

  private JobTester(ObjectStore store, int slots, long heap, Optional<Long> seed) {
    this.store = store;
    this.slots = slots;
    this.heap = heap;
    this.seed = seed;
  }

  /** Adds a file. */
  public JobTester put(String key, byte[] bytes) throws IOException {
    store.put(key, bytes);
    return this;
  }

  /** Adds a text file. */
  public JobTester put(String key, String text) throws IOException {
    return put(key, text.getBytes(UTF_8));
  }

  /** Adds a local file, or a folder's contents, under a prefix that ends in a slash. */
  public JobTester put(String prefix, Path local) throws IOException {
    try (Stream<Path> paths = Files.walk(local)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path name = file.equals(local) ? file.getFileName() : local.relativize(file);
        put(prefix + name.toString().replace(File.separatorChar, '/'), Files.readAllBytes(file));
      }
    }
    return this;
  }

  /**
   * Returns a tester over the same files that, at steps drawn from the seed, takes checkpoints,
   * kills attempts, hands tasks off and splits them. A resumable job gives the same output.
   */
  public JobTester withFaults(long faultSeed) {
    return new JobTester(store, slots, heap, Optional.of(faultSeed));
  }

  /** Returns a tester over the same files that plans for this many workers. */
  public JobTester withSlots(int workers) {
    return new JobTester(store, workers, heap, seed);
  }

  /** Returns a tester over the same files whose tasks get a budget of about half this heap. */
  public JobTester withHeap(long bytes) {
    return new JobTester(store, slots, bytes, seed);
  }

  /** The files, as a planner sees them. */
  public Catalog catalog() {
    return new StoreCatalog(store, slots);
  }

  /** Plans and runs a dataflow job. */
  public JobOutput run(Job job, String... arguments) throws Exception {
    return run(job.define(List.of(arguments)));
  }

  /** Plans and runs a job that lays out its own stages. */
  public JobOutput run(TaskJob job, String... arguments) throws Exception {
    return run(job.plan(catalog(), List.of(arguments)));
  }

  /** Plans and runs a dataflow. */
  public JobOutput run(Output output) throws IOException {
    return run(Planner.plan(output, catalog()));
  }

  /**
   * Runs a planned job.
   *
   * @throws TaskFailedException as soon as a task fails
   */
  public JobOutput run(TaskGraph graph) throws IOException {
    try (Sandbox sandbox = sandbox()) {
      return new GraphRun(sandbox, seed.map(Random::new)).run(graph);
    }
  }

  /** What a job's commit stage returned, and what the job went through. */
  public record Committed(TableCommit.Result result, JobOutput job) {}

  /**
   * Runs a job that writes tables, which are as given by its end. Their new objects stay in the
   * store.
   */
  public Committed commit(TaskGraph graph, List<TableCommit.Base> tables) throws IOException {
    try (Sandbox sandbox = sandbox()) {
      return new GraphRun(sandbox, seed.map(Random::new)).commit(graph, tables);
    }
  }

  private Sandbox sandbox() {
    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    return new Sandbox(store, loader, scratch, heap);
  }
}
