package dev.mayfly.platform.dispatch;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.mayfly.platform.admin.FaultReport;
import dev.mayfly.platform.admin.FiredFault;
import dev.mayfly.platform.link.Fault;
import dev.mayfly.platform.profile.PlatformJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** The faults that fired: all of them in a file of JSON lines, and the most recent in memory. */
final class FaultLog {
  private static final Logger LOG = LoggerFactory.getLogger(FaultLog.class);
  private static final int FORMAT_VERSION = 1;
  private static final int FAULTS_KEPT = 20_000;

  private final Path file;
  private final Deque<FiredFault> recent = new ArrayDeque<>();
  private final Map<String, Long> byKind = new TreeMap<>();
  private long total;
  private long midTaskTotal;

  FaultLog(Path file) {
    this.file = file;
  }

  FiredFault record(Fault fault, boolean midTask, Run victim) {
    FiredFault fired =
        new FiredFault(
            System.currentTimeMillis(),
            fault.kind(),
            fault.duration(),
            fault.injected(),
            midTask,
            victim.view());
    total++;
    midTaskTotal += midTask ? 1 : 0;
    byKind.merge(fault.kind().label(), 1L, Long::sum);
    recent.addLast(fired);
    if (recent.size() > FAULTS_KEPT) {
      recent.removeFirst();
    }
    ObjectNode line = PlatformJson.MAPPER.valueToTree(fired);
    try {
      Files.writeString(file, line.put("version", FORMAT_VERSION) + "\n", CREATE, APPEND);
    } catch (IOException e) {
      LOG.warn("Can't write {}: {}", file, e.toString());
    }
    return fired;
  }

  FaultReport report(long drawn) {
    return new FaultReport(total, midTaskTotal, drawn, new TreeMap<>(byKind), List.copyOf(recent));
  }
}
