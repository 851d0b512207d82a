package dev.mayfly.scheduler.core.leader.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.CommitClock;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Event.InvocationResult;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.report.Timeline;
import dev.mayfly.scheduler.core.state.State;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three functions, each with Lambda's start rate, of which some are broken. */
class FunctionsTest {
  private static final int TICK_MS = 50;

  enum Fault {
    REFUSES,
    IS_ALWAYS_THROTTLED,
    CRASHES_AT_START,
    NEVER_DIALS
  }

  private final Queue<Effect.Invoke> calls = new ArrayDeque<>();
  private final Map<String, Fault> faults = new HashMap<>();
  private final Map<String, Integer> called = new HashMap<>();
  private final Map<String, Integer> started = new HashMap<>();
  private final LeaderContext context =
      new LeaderContext(
          new State(SchedulerCore.LOG_FORMAT),
          new Timeline(),
          Settings.DEFAULTS.withFunctions(List.of("a", "b", "c")),
          Release.CURRENT,
          new Random(1),
          effect -> {
            if (effect instanceof Effect.Invoke call) {
              calls.add(call);
            }
          },
          Set.of(),
          CommitClock.UNCHECKED,
          Instant.EPOCH);
  private final Fleet fleet = new Fleet(context, () -> false);
  private int alive;

  @Test
  void invocationsWhoseEndIsNeverReportedAreForgotten() {
    millisUntil(30);
    assertThat(fleet.unanswered()).isEqualTo(30);
    while (context.nowMs() < 3 * Settings.DEFAULTS.workerLifetime().toMillis()) {
      tick(0);
    }
    assertThat(fleet.unanswered()).isZero();
  }

  @Test
  void healthyFunctionsShareAStormEvenly() {
    assertThat(millisUntil(3000)).isEqualTo(TICK_MS);
    assertThat(called).isEqualTo(Map.of("a", 1000, "b", 1000, "c", 1000));
  }

  /** Two functions start 2,000 at once, and then 200 a second. */
  @ParameterizedTest
  @EnumSource
  void theOthersFillTheFleetAtTheirOwnRate(Fault fault) {
    faults.put("b", fault);
    assertThat(millisUntil(3000)).isBetween(5000L, 7000L);
    assertThat(called.get("b")).isLessThan(1020);
    assertThat(fleet.problem()).isNull();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "IS_ALWAYS_THROTTLED")
  void aBrokenOneDelaysNoFurtherWorkerAndIsUsedOnceMended(Fault fault) {
    faults.put("b", fault);
    millisUntil(30);
    assertThat(fleet.brokenFunction().orElseThrow()).contains("function b");
    for (int i = 0; i < 100; i++) {
      assertThat(millisUntil(alive + 1)).isEqualTo(TICK_MS);
    }

    faults.clear();
    for (int i = 0; i < 250; i++) {
      millisUntil(alive + 1);
    }
    assertThat(fleet.brokenFunction()).isEmpty();
    assertThat(started.get("b")).isGreaterThan(10);
  }

  @Test
  void whenAllRefuseTheFleetSaysSoAndWaitsForAny() {
    List.of("a", "b", "c").forEach(name -> faults.put(name, Fault.REFUSES));
    while (context.nowMs() < 60_000) {
      tick(10);
    }
    assertThat(fleet.problem()).contains("409");
    assertThat(called.get("a")).isLessThan(60);

    faults.remove("c");
    assertThat(millisUntil(10)).isLessThan(4000);
    assertThat(fleet.problem()).isNull();
  }

  private long millisUntil(int workers) {
    long start = context.nowMs();
    while (alive < workers && context.since(start) < 60_000) {
      tick(workers);
    }
    return context.since(start);
  }

  private void tick(int workers) {
    context.setWallClock(Instant.ofEpochMilli(context.wallMs() + TICK_MS));
    context.tick();
    fleet.tick();
    fleet.supply(WorkerClass.USUAL, workers - alive, alive);
    while (!calls.isEmpty()) {
      answer(calls.remove());
      fleet.supply(WorkerClass.USUAL, workers - alive, alive);
    }
  }

  private void answer(Effect.Invoke call) {
    called.merge(call.function(), 1, Integer::sum);
    switch (faults.get(call.function())) {
      case REFUSES -> end(call, InvocationResult.UNKNOWN, "409");
      case IS_ALWAYS_THROTTLED -> end(call, InvocationResult.THROTTLED, "429");
      case CRASHES_AT_START -> end(call, InvocationResult.DIED, "exit 1");
      case NEVER_DIALS -> {}
      case null -> {
        if (started.getOrDefault(call.function(), 0) < 1000 + context.nowMs() / 10 - TICK_MS / 10) {
          started.merge(call.function(), 1, Integer::sum);
          alive++;
          fleet.dialled(call.invocation());
        } else {
          end(call, InvocationResult.THROTTLED, "429");
        }
      }
    }
  }

  private void end(Effect.Invoke call, InvocationResult result, String detail) {
    fleet.ended(new Event.InvocationEnded(call.invocation(), result, detail));
  }
}
