package dev.mayfly.worker.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.mayfly.proto.Account;
import dev.mayfly.proto.Heartbeat;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final long MS = 1_000_000;

  private long now = 5 * MS;
  private long all = 700 * MS;
  private long compiling = 300 * MS;
  private long collecting;
  private long starved;
  private final Ledger ledger = new Ledger(() -> now);

  LedgerTest() {
    now += 900 * MS;
    ledger.open(now, reading());
  }

  private Processor.Reading reading() {
    return new Processor.Reading(
        all / Processor.TICK_NANOS * Processor.TICK_NANOS, compiling, collecting);
  }

  private Account after(long millis, long computed, long compiled, long collected) {
    now += millis * MS;
    all += (computed + compiled + collected) * MS;
    compiling += compiled * MS;
    collecting += collected * MS;
    ledger.settle(reading(), starved);
    return ledger.account(false);
  }

  private static List<Long> parts(Account account) {
    return List.of(
        account.getComputingMicros(),
        account.getCompilingMicros(),
        account.getCollectingMicros(),
        account.getStartingMicros(),
        account.getRestoringMicros(),
        account.getReadingMicros(),
        account.getTurnMicros(),
        account.getWritingMicros(),
        account.getLogMicros(),
        account.getStarvedMicros(),
        account.getBlockedMicros());
  }

  private Heartbeat waits() {
    Heartbeat.Builder heartbeat = Heartbeat.newBuilder();
    ledger.describeWaits(heartbeat);
    return heartbeat.build();
  }

  @Test
  void theProcessorsTimeIsBookedFirstAndTheRestGoesToWhatWasAwaited() {
    after(100, 20, 0, 0);
    ledger.enter(Ledger.Stage.RESTORING);
    after(200, 50, 0, 0);
    ledger.enter(Ledger.Stage.STEPPING);
    ledger.reading(1);
    starved = 40 * MS;
    after(1000, 250, 100, 30);
    ledger.reading(-1);
    ledger.awaitingTurn(1);
    ledger.flushing(1);
    after(300, 0, 0, 0);
    ledger.awaitingTurn(-1);
    ledger.writing(1);
    after(400, 10, 0, 0);
    ledger.enter(Ledger.Stage.REPORTING);

    assertThat(parts(after(7, 0, 0, 0)).stream().map(micros -> micros / 1000))
        .containsExactly(330L, 100L, 30L, 80L, 150L, 580L, 300L, 390L, 7L, 40L, 0L);
  }

  @Test
  void aCompilerOnAnotherCoreTakesNothingFromTheTask() {
    ledger.enter(Ledger.Stage.STEPPING);
    Account account = after(1000, 1000, 800, 0);

    assertThat(account.getComputingMicros()).isEqualTo(1_000_000);
    assertThat(account.getCompilingMicros()).isZero();
    assertThat(account.getOtherCoresMicros()).isCloseTo(800_000, within(20_000L));
  }

  @Test
  void codeThatSleepsIsBlockedButATaskShorterThanTheKernelsTickIsNot() {
    ledger.enter(Ledger.Stage.STEPPING);
    assertThat(after(8, 8, 0, 0).getComputingMicros()).isEqualTo(8000);
    assertThat(after(1000, 0, 0, 0).getBlockedMicros()).isCloseTo(1_000_000, within(20_000L));
  }

  @Test
  void aHeartbeatTellsATurnFromAWriteAndNeitherWhileTheTaskStepsOn() {
    ledger.enter(Ledger.Stage.STEPPING);
    ledger.awaitingTurn(2);
    now += 500 * MS;
    assertThat(waits()).isEqualTo(Heartbeat.getDefaultInstance());

    ledger.flushing(1);
    now += 300 * MS;
    assertThat(waits().getWaitsFor()).isEqualTo(Heartbeat.Wait.TURN);
    ledger.awaitingTurn(-1);
    ledger.writing(1);
    now += 200 * MS;
    assertThat(waits().getWaitsFor()).isEqualTo(Heartbeat.Wait.WRITE);
    assertThat(waits().getWaitingMs()).isEqualTo(200);
    assertThat(waits().getWriteWaitMs()).isEqualTo(500);
  }

  @Test
  void whateverHappensThePartsOnlyGrowAddUpAndAgreeWithTheKernel() {
    Random random = new Random(1);
    List<IntConsumer> counters =
        List.of(ledger::reading, ledger::writing, ledger::awaitingTurn, ledger::flushing);
    boolean[] raised = new boolean[counters.size()];
    long began = now;
    long allBefore = all;
    List<Long> before = parts(ledger.account(false));
    for (int round = 0; round < 5000; round++) {
      int which = random.nextInt(raised.length);
      counters.get(which).accept(raised[which] ? -1 : 1);
      raised[which] ^= true;
      ledger.enter(Ledger.Stage.values()[random.nextInt(4)]);
      int millis = 1 + random.nextInt(random.nextBoolean() ? 5 : 500);
      starved += random.nextInt(millis) * MS / 4;
      Account account =
          after(millis, random.nextInt(millis), random.nextInt(millis), random.nextInt(millis) / 4);

      List<Long> parts = parts(account);
      for (int part = 0; part < parts.size(); part++) {
        assertThat(parts.get(part)).isGreaterThanOrEqualTo(before.get(part));
      }
      assertThat(parts.stream().mapToLong(each -> each).sum()).isEqualTo((now - began) / 1000);
      assertThat(parts.get(0) + parts.get(1) + parts.get(2) + account.getOtherCoresMicros())
          .isCloseTo((all - allBefore) / 1000, within(40_000L));
      before = parts;
    }
  }

  @Test
  void theKernelsFigureIsTheOneThatTheJvmGives() {
    var system =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
    try (Processor processor = new Processor()) {
      long least = system.getProcessCpuTime();
      Processor.Reading reading = processor.read();
      assertThat(reading.all())
          .isBetween(
              least - 2 * Processor.TICK_NANOS,
              system.getProcessCpuTime() + 2 * Processor.TICK_NANOS);
      assertThat(reading.compiling()).isPositive().isLessThan(reading.all());
    }
  }
}
