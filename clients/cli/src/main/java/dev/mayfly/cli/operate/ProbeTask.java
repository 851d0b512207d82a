package dev.mayfly.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskJob;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The least job that needs a worker to dial in, fetch a JAR from storage and write to it. Each line
 * that it writes is a finding about the worker's JVM. Its arguments name the worker functions, and
 * it has a task for each, so that each is invoked.
 */
public final class ProbeTask implements ResumableTask, TaskJob {
  private static final long serialVersionUID = 1;

  static final String OPTIMISING = "optimising";
  static final String CACHED = "cached";

  private transient @Nullable TaskContext context;
  private transient long position;

  @Override
  public TaskGraph plan(Catalog catalog, List<String> arguments) {
    var tasks = Collections.nCopies(Math.max(1, arguments.size()), new TaskGraph.Task(0, 1));
    var stage = new TaskGraph.Stage("probe", new ProbeTask(), List.of(), tasks, 0);
    return new TaskGraph(List.of(stage), "txt", List.of());
  }

  @Override
  public void restore(TaskContext restored) {
    context = restored;
    position = restored.position();
  }

  @Override
  public boolean step() throws IOException {
    if (position == 0) {
      ObjectWriter segment = Objects.requireNonNull(context).createSegment("txt");
      segment.write(findings().getBytes(UTF_8));
      segment.finish(2);
      position = 1;
    }
    return false;
  }

  private static String findings() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String mode = System.getProperty("java.vm.info");
    boolean optimising =
        !mode.contains("interpreted")
            && jvm.getVMOption("TieredStopAtLevel").getValue().equals("4");
    // A JVM that rejects its cache shares no classes at all.
    boolean cached = mode.contains("sharing") && !jvm.getVMOption("AOTCache").getValue().isEmpty();
    return (optimising ? OPTIMISING : "quick") + "\n" + (cached ? CACHED : "uncached") + "\n";
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) {}
}
