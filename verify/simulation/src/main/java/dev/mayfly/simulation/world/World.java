package dev.mayfly.simulation.world;

import java.time.Instant;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The agenda of events, and the one source of chance. Times are milliseconds from the start. */
public final class World {
  /** What a correct wall clock shows at the start. */
  public static final long EPOCH_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

  /** The longest that a fault can go on hurting after it began. */
  private static final long AFTERMATH_MS = 45_000;

  private record Appointment(long atMs, long order, Runnable action)
      implements Comparable<Appointment> {
    @Override
    public int compareTo(Appointment other) {
      return atMs != other.atMs ? Long.compare(atMs, other.atMs) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Appointment> agenda = new PriorityQueue<>();
  private final SplittableRandom random;
  private final Set<Fault> faults = EnumSet.noneOf(Fault.class);
  private final Map<Enum<?>, Long> reached = new HashMap<>();
  private final @Nullable Consumer<String> trace;
  private final double severity;
  private final long calmAtMs;
  private long nowMs;
  private long scheduled;
  private long events;
  private long fingerprint;
  private long activeAtMs;

  public World(long seed, @Nullable Consumer<String> trace) {
    this.trace = trace;
    random = new SplittableRandom(seed);
    double share = pick(List.of(0.2, 0.5, 0.5, 0.9)) * (chance(0.03) ? 0 : 1);
    for (Fault fault : Fault.values()) {
      if (chance(share)) {
        faults.add(fault);
      }
    }
    severity = pick(List.of(0.5, 1.0, 1.0, 3.0));
    calmAtMs = between(30_000, 120_000);
  }

  public long nowMs() {
    return nowMs;
  }

  /** When new faults stop. Those under way run their course. */
  public long calmAtMs() {
    return calmAtMs;
  }

  public boolean isStormy() {
    return nowMs < calmAtMs;
  }

  /** Whether no fault is at work, and none will be. */
  public boolean isHealthy() {
    return faults.isEmpty() || nowMs >= calmAtMs + AFTERMATH_MS;
  }

  public void after(long delayMs, Runnable action) {
    agenda.add(new Appointment(nowMs + delayMs, scheduled++, action));
  }

  /** Runs every event up to a time. */
  public void runUntil(long endMs) {
    while (!agenda.isEmpty() && agenda.element().atMs() <= endMs) {
      Appointment next = agenda.remove();
      nowMs = next.atMs();
      events++;
      absorb(next.order() ^ nowMs);
      next.action().run();
    }
    nowMs = endMs;
  }

  /** A generator of its own for a piece of production code. */
  public RandomGenerator newRandom() {
    return random.split();
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both bounds are included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Decides whether a fault happens now, and counts it if so. The caller must then cause it. */
  public boolean strikes(Fault fault) {
    boolean strikes = isStormy() && faults.contains(fault) && chance(fault.chance * severity);
    if (strikes) {
      count(fault);
    }
    return strikes;
  }

  /** How long the next message takes. */
  public int latencyMs() {
    return strikes(Fault.DELAYED_MESSAGE) ? between(50, 3000) : between(1, 12);
  }

  public void reach(Branch branch) {
    count(branch);
  }

  public void reachIf(boolean condition, Branch branch) {
    if (condition) {
      count(branch);
    }
  }

  private void count(Enum<?> mark) {
    reached.merge(mark, 1L, Long::sum);
    note(mark::name);
  }

  /** How often each fault and branch was reached. */
  public Map<Enum<?>, Long> reached() {
    return Map.copyOf(reached);
  }

  /** Notes work that an idle cluster must not do. */
  public void stir() {
    activeAtMs = nowMs;
  }

  public long silentForMs() {
    return nowMs - activeAtMs;
  }

  /** Adds a line to the trace, if one is kept. It must not draw on chance. */
  public void note(Supplier<String> line) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%8.3f %s", (double) nowMs / 1000, line.get()));
    }
  }

  /** Folds a value into the fingerprint. */
  public void absorb(long value) {
    fingerprint = fingerprint * 1_000_003 + value;
  }

  /** Equal for two runs only if they had the same events at the same times, and the same log. */
  public long fingerprint() {
    return fingerprint;
  }

  public long events() {
    return events;
  }
}
