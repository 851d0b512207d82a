package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.SealedResult;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.leader.Publisher;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.server.chores.ChoreRunner;
import dev.mayfly.scheduler.server.loop.Driver;
import java.time.Duration;
import java.util.Optional;

/** Tells a gateway where a query's rows are, while its manifest is still being written. */
record SealRoutes(Driver driver) {
  private static final long LONGEST_POLL_MS = 1000;

  /** The answer promises nothing, so it needs no barrier and no look at the bucket. */
  SealedResult sealed(Call call) {
    if (await(driver.query(core -> query(core, call.job()))).isPresent()) {
      Duration wait = Duration.ofMillis(Math.min(call.number("wait", 0), LONGEST_POLL_MS));
      var _ = await(driver.sealOf(call.job()), wait);
    }
    var sealed =
        driver.query(
            core ->
                query(core, call.job())
                    .filter(job -> job.state() == JobState.PUBLISHING)
                    .map(Publisher::manifestOf));
    return new SealedResult(
        await(sealed)
            .map(manifest -> new String(ChoreRunner.manifestOf(manifest).toBytes(), UTF_8))
            .orElse(null));
  }

  private static Optional<Job> query(SchedulerCore core, String id) {
    return Optional.ofNullable(core.state().job(id))
        .filter(job -> job.output().startsWith(GatewayKeys.RESULTS) && !job.removes());
  }
}
