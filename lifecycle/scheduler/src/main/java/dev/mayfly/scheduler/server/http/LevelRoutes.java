package dev.mayfly.scheduler.server.http;

import dev.mayfly.proto.DrainHost;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.Drain;
import dev.mayfly.scheduler.api.LevelStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.server.loop.RefusedException;
import dev.mayfly.scheduler.server.members.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The steps of an upgrade: draining hosts, and raising the level once nothing older remains. */
record LevelRoutes(Api.Services services, Releases releases) {
  private static final int JOBS_NAMED = 5;

  LevelStatus status() {
    if (!Call.await(services.log().readBarrier())) {
      throw RefusedException.unavailable("the leader is changing");
    }
    var _ = releases.stillToWatch(services.log().status().term());
    return statusFor(Release.CURRENT.level());
  }

  Drain.Status drain(Call call) {
    call.requireAdmin();
    Drain drain = call.json(Drain.class);
    Json.check(drain.seconds() >= 0 && drain.seconds() <= 3600, "seconds must be from 0 to 3600");
    String host = Json.text(drain.host(), "host", 255);
    var logged = DrainHost.newBuilder().setHost(host).setSeconds(drain.seconds());
    if (!services.append(
        services.log().status().term(), LogRecord.newBuilder().setDrainHost(logged))) {
      throw RefusedException.unavailable("the leader is changing");
    }
    var event = new Event.Drain(host, Duration.ofSeconds(drain.seconds()));
    return new Drain.Status(Call.await(services.driver().drain(event)));
  }

  /** It can be repeated. The log itself looks at the jobs once more. */
  LevelStatus raise(Call call) {
    call.requireAdmin();
    int wanted = call.json(LevelStatus.Raise.class).level();
    long term = services.log().status().term();
    Duration toWatch = releases.stillToWatch(term);
    LevelStatus before = statusFor(wanted);
    Json.check(
        wanted >= before.level(),
        "the cluster is at level " + before.level() + ", and a level can't be lowered");
    if (wanted > before.level()) {
      if (!before.obstacles().isEmpty()) {
        throw new RefusedException(Refusal.Reason.CONFLICT, String.join("; ", before.obstacles()));
      }
      if (toWatch.isPositive()) {
        throw later("the leader is listening for older clients and gateways", toWatch);
      }
      var _ =
          services.append(
              term, LogRecord.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(wanted)));
    }
    LevelStatus after = status();
    if (after.level() < wanted) {
      throw later("the log did not take the new level", Duration.ZERO);
    }
    // The marker states the level, so that a lost log does not take it back.
    Call.await(services.driver().vouch(Event.Vouch.Kind.MARK));
    return after;
  }

  private static RefusedException later(String why, Duration wait) {
    return new RefusedException(
        new Refusal(Refusal.Reason.OVERLOADED, why, (int) wait.toSeconds() + 1));
  }

  private LevelStatus statusFor(int wanted) {
    Map<String, String> members = new LinkedHashMap<>();
    List<String> obstacles = new ArrayList<>();
    for (String url : services.directory().urls()) {
      Optional<Release> release =
          url.equals(services.directory().ownUrl())
              ? Optional.of(Release.CURRENT)
              : services.peers().greet(url).map(Peers.Greeting::release);
      members.put(url, release.map(Release::toString).orElse("no answer"));
      String member = "the member at " + url;
      release
          .map(its -> its.problemAt(wanted, member))
          .orElse(Optional.of(member + " does not answer"))
          .ifPresent(obstacles::add);
    }
    obstacles.addAll(releases.obstaclesTo(wanted));
    Call.await(services.driver().query(core -> core.state().jobsBelow(wanted))).stream()
        .limit(JOBS_NAMED)
        .forEach(
            job ->
                obstacles.add(
                    "job "
                        + job
                        + " of an earlier release has not ended, or can still be resumed"));
    int level = Call.await(services.driver().query(core -> core.state().level()));
    return new LevelStatus(
        level,
        Release.CURRENT.level(),
        members,
        Call.await(services.driver().query(LevelRoutes::jobsByLevel)),
        wanted > level ? obstacles : List.of());
  }

  private static Map<Integer, Integer> jobsByLevel(SchedulerCore core) {
    Map<Integer, Integer> counts = new TreeMap<>();
    core.state().activeJobs().forEach(job -> counts.merge(job.planFormat(), 1, Integer::sum));
    return counts;
  }
}
