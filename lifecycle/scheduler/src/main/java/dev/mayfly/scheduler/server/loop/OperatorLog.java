package dev.mayfly.scheduler.server.loop;

import dev.mayfly.scheduler.api.FunctionStatus;
import dev.mayfly.scheduler.api.JobStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** The lines that a leader prints about jobs, functions and losses. Owned by the loop. */
final class OperatorLog {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorLog.class);

  private final Set<String> brokenFunctions = new HashSet<>();
  private @Nullable String loss;

  void started(JobStatus job) {
    LOG.info(
        "job {} started: {} by {}, to {}",
        job.id(),
        quoted(job.name()),
        quoted(job.analyst()),
        quoted(job.output()));
  }

  void ended(JobStatus job) {
    JobStatus.Failure failure = job.failure();
    String detail = failure == null ? job.manifest() : failure.message();
    LOG.info(
        "job {} ended: {} after {} ms{}",
        job.id(),
        job.state().name().toLowerCase(Locale.ROOT),
        Math.max(0, job.endedAt() - Math.max(job.reservedAt(), job.submittedAt())),
        detail == null ? "" : ", " + quoted(detail));
  }

  /** Prints only changes. */
  void functions(List<FunctionStatus> functions) {
    for (FunctionStatus function : functions) {
      if (function.broken() && brokenFunctions.add(function.name())) {
        LOG.warn("{}", quoted(function.describe()));
      } else if (!function.broken() && brokenFunctions.remove(function.name())) {
        LOG.info("the function {} gives workers again", function.name());
      }
    }
  }

  /** Prints only changes. */
  void loss(@Nullable String now) {
    if (Objects.equals(loss, now)) {
      return;
    }
    loss = now;
    if (now == null) {
      LOG.warn("the loss of history is over");
    } else {
      LOG.error("every request is refused: {}", now);
    }
  }

  /** Users' text cannot start a line of its own. */
  private static String quoted(String text) {
    return JsonMapper.shared().writeValueAsString(text);
  }
}
