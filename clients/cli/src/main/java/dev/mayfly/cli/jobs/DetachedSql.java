package dev.mayfly.cli.jobs;

import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobSource;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;

/**
 * What it takes to try a detached statement again. Only a client can plan, so this stands in the
 * first line of the job's source, for whichever of its user's commands waits for the job.
 *
 * @param tries how many have been made, this one included
 * @param options those of {@code mayfly sql}
 * @param characters how much of the end of the source is the file
 * @param clockMs what its first try took for the time
 */
record DetachedSql(int tries, List<String> options, int characters, long clockMs) {
  /** No SQL starts so, so no user's text is taken for this. */
  private static final String START = "detached: ";

  /** Gives nothing if a job can't keep so much. */
  Optional<String> before(String description) {
    return Optional.of(START + JsonMapper.shared().writeValueAsString(this) + "\n" + description)
        .filter(source -> source.length() < Limits.JOB_SOURCE - 1);
  }

  static Optional<DetachedSql> in(JobSource source) {
    String line = source.text().lines().findFirst().orElse("");
    return line.startsWith(START) && !source.cut()
        ? Optional.of(
            JsonMapper.shared().readValue(line.substring(START.length()), DetachedSql.class))
        : Optional.empty();
  }

  String fileIn(JobSource source) {
    return source.text().substring(source.text().length() - characters);
  }
}
