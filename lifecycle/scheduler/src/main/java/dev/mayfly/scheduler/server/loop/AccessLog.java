package dev.mayfly.scheduler.server.loop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.mayfly.http.LogRotation;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.RaiseLimits;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.SettleRequest;
import dev.mayfly.proto.SpendingCap;
import dev.mayfly.proto.UserRecord;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.TryHeading;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.core.catalog.ApiForms;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Names;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Says who read and changed what, in a JSON line for the start and the end of each job, for each
 * change of a limit, a cap or a user, and for each accepted loss, as docs/reference/rights.md
 * describes. Every member writes it as it applies the log, so a replay makes up for lines that a
 * crash has cost. Owned by the loop.
 */
public final class AccessLog {
  private static final Logger LOG = LoggerFactory.getLogger(AccessLog.class);
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final int TEXT_CHARACTERS = 2000;

  private final Path file;
  private final StringBuilder lines = new StringBuilder();
  private final Set<Job> running = new HashSet<>();
  private JsonNode lastBeforeStart = JSON.missingNode();
  private long index;
  private boolean failing;

  /** Goes on with a file. */
  public AccessLog(Path file) throws IOException {
    this.file = file;
    String text = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    int end = text.lastIndexOf('\n');
    if (end + 1 < text.length()) {
      lines.append('\n');
    }
    try {
      lastBeforeStart = JSON.readTree(text.substring(text.lastIndexOf('\n', end - 1) + 1, end + 1));
    } catch (JacksonException e) {
      LOG.warn("{} ends in a damaged line, so it may get some lines twice", file);
    }
  }

  void beginEntry(long entryIndex) {
    index = entryIndex;
  }

  /** Takes each record that has changed the state. */
  void applied(LogRecord record, State state) {
    if (record.hasSubmit()) {
      Job job = Objects.requireNonNull(state.job(record.getSubmit().getJob()));
      if (record.getSubmit().getPhase() == 0) {
        started(job, state);
      } else if (!job.isOpen()) {
        add(withTransaction(line("planned", job, record.getAtMs()), job, state));
      }
    } else if (record.hasRaiseLimits()) {
      raised(record.getRaiseLimits(), line("limits", record.getAtMs()));
    } else if (record.hasSetCap()) {
      SpendingCap cap = record.getSetCap();
      add(
          line("cap", record.getAtMs())
              .put("user", cap.getSetBy())
              .put("analyst", cap.getAnalyst())
              .put("dollars", cap.hasDollars() ? Double.valueOf(cap.getDollars()) : null));
    } else if (!record.getUsers().getAskedBy().isEmpty()) {
      for (UserRecord user : record.getUsers().getUsersList()) {
        add(
            line("user", record.getAtMs())
                .put("user", record.getUsers().getAskedBy())
                .put("name", user.getName())
                .put("id", user.getId())
                .put("standing", user.getRemoved() ? "REMOVED" : user.getTrust().name()));
      }
    } else if (!record.getCatalog().getSettle().getDecidedBy().isEmpty()) {
      SettleRequest step = record.getCatalog().getSettle();
      add(
          line("settle", record.getAtMs())
              .put("user", step.getDecidedBy())
              .put("request", step.getName())
              .put(
                  "verdict",
                  step.getAdopts() ? "ADOPT" : step.getApplied() ? "APPLIED" : "NOT_APPLIED"));
    } else if (record.getVouch().hasAcceptLoss()) {
      add(line("loss", record.getAtMs()));
    }
  }

  private void raised(RaiseLimits limits, ObjectNode line) {
    line.put("job", limits.getJob()).put("user", limits.getAnalyst());
    if (limits.getDeadlineMs() > 0) {
      line.put("deadlineMs", limits.getDeadlineMs());
    }
    if (limits.getMaxDollars() > 0) {
      line.put("maxDollars", limits.getMaxDollars());
    }
    add(line);
  }

  private void started(Job job, State state) {
    running.add(job);
    String text = TryHeading.apart(job.spec().getSource(), false).text();
    ObjectNode line =
        line("start", job, job.submittedAtMs())
            .put("text", text.substring(0, Math.min(text.length(), TEXT_CHARACTERS)));
    putUnlessEmpty(line, "output", job.output());
    putUnlessEmpty(line, "key", job.transaction().getKey());
    add(withTransaction(line, job, state));
  }

  private static ObjectNode withTransaction(ObjectNode line, Job job, State state) {
    for (ReadSpec read : job.transaction().getReadsList()) {
      CatalogRecord entry = state.catalog().served().byId(read.getId());
      line.withArrayProperty("reads").add(entry == null ? read.getId() : spell(entry.getName()));
    }
    for (WriteSpec write : job.transaction().getWritesList()) {
      describe(write, line.withArrayProperty("writes").addObject());
    }
    return line;
  }

  private static void describe(WriteSpec write, ObjectNode line) {
    line.put("action", write.getAction().name()).put("name", spell(write.getName()));
    putUnlessEmpty(line, "newName", spell(write.getNewName()));
    putUnlessEmpty(line, "table", spell(write.getOutside().getName()));
    putUnlessEmpty(line, "user", write.getUser());
    write
        .getPrivilegesList()
        .forEach(each -> line.withArrayProperty("privileges").add(each.name()));
    if (write.getGrantOption()) {
      line.put("grantOption", true);
    }
  }

  void endEntry() {
    for (Job job : running.stream().filter(each -> each.state().ended()).toList()) {
      running.remove(job);
      ObjectNode line = line("end", job, job.endedAtMs()).put("state", job.state().name());
      putUnlessEmpty(line, "cancelledBy", job.cancelledBy());
      CommitStatus commit = ApiForms.outcomeOf(job);
      if (commit != null) {
        line.put("outcome", commit.outcome().name()).put("rows", commit.rows());
      }
      add(line);
    }
  }

  /** The state has jumped to a snapshot. */
  void restored(State state) {
    running.clear();
    state.activeJobs().stream().filter(job -> job.submittedAtMs() > 0).forEach(running::add);
  }

  private ObjectNode line(String event, Job job, long atMs) {
    return line(event, atMs).put("job", job.id()).put("user", job.analyst());
  }

  private ObjectNode line(String event, long atMs) {
    return JSON.createObjectNode().put("at", atMs).put("index", index).put("event", event);
  }

  /** The time tells a replay from another log whose indexes are as low. */
  private void add(ObjectNode line) {
    if (index > lastBeforeStart.path("index").asLong(-1)
        || line.path("at").asLong() > lastBeforeStart.path("at").asLong(-1)) {
      lines.append(JSON.writeValueAsString(line)).append('\n');
    }
  }

  private static String spell(NameSpec name) {
    return Names.of(name).toString();
  }

  private static void putUnlessEmpty(ObjectNode line, String field, String value) {
    if (!value.isEmpty()) {
      line.put(field, value);
    }
  }

  /** A member that can't write carries on, since the others have the lines too. */
  void flush() {
    if (lines.isEmpty()) {
      return;
    }
    try {
      LogRotation.archiveIfFull(file);
      Files.write(file, lines.toString().getBytes(UTF_8), CREATE, APPEND);
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("{} is losing lines: {}", file, e.toString());
      }
      failing = true;
    }
    lines.setLength(0);
  }
}
