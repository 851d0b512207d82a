package dev.mayfly.fleetmodel.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Deals faults as the bundled platform does. Each waits until its worker has held tasks for some
 * time. If the worker ends before that, the fault passes to one that is working, so the last stages
 * get those that the idle fleet leaves behind.
 */
final class Faults {
  private static final int ONE_EARLY_IN = 5;
  private static final long SHORTEST_MS = 5000;
  private static final long LONGEST_MS = 60_000;

  /** Strikes once its worker has dialled, and has worked for so long. */
  private record Armed(double kind, long atWorkedMs) {}

  private final Platform platform;
  private final double share;
  private final long windowMs;
  private final RandomGenerator random;
  private final Map<ModelledWorker, Armed> armed = new LinkedHashMap<>();

  /** This share of all invocations get a fault, within so much of their work. */
  Faults(Platform platform, double share, long windowMs, RandomGenerator random) {
    this.platform = platform;
    this.share = share;
    this.windowMs = windowMs;
    this.random = random;
  }

  void deal(ModelledWorker worker) {
    if (random.nextDouble() < share) {
      long afterMs = random.nextInt(ONE_EARLY_IN) == 0 ? 0 : random.nextLong(windowMs + 1);
      armed.put(worker, new Armed(random.nextDouble(), afterMs));
    }
  }

  void passOn(ModelledWorker ended) {
    Armed missed = armed.remove(ended);
    if (missed == null) {
      return;
    }
    List<ModelledWorker> heirs =
        platform.workers().stream()
            .filter(each -> each.isWorking() && !armed.containsKey(each))
            .toList();
    if (!heirs.isEmpty()) {
      ModelledWorker heir = heirs.get(random.nextInt(heirs.size()));
      long afterMs = ended.workedMs == 0 ? missed.atWorkedMs() : random.nextLong(ended.workedMs);
      armed.put(heir, new Armed(missed.kind(), heir.workedMs + afterMs));
    }
  }

  void strikeThoseDue() {
    List<Map.Entry<ModelledWorker, Armed>> due =
        armed.entrySet().stream()
            .filter(
                each ->
                    each.getKey().hasDialled()
                        && each.getKey().workedMs >= each.getValue().atWorkedMs())
            .map(each -> Map.entry(each.getKey(), each.getValue()))
            .toList();
    due.forEach(each -> armed.remove(each.getKey()));
    due.forEach(each -> strike(each.getKey(), each.getValue().kind()));
  }

  /** Three tenths are killed, duplicated and cut off, half of those silently. One tenth freeze. */
  private void strike(ModelledWorker worker, double kind) {
    long durationMs = random.nextLong(SHORTEST_MS, LONGEST_MS);
    if (kind < 0.3) {
      worker.kill();
    } else if (kind < 0.6) {
      platform.duplicate(worker.call);
    } else if (kind < 0.9) {
      worker.cutOff(durationMs, kind < 0.75);
    } else {
      worker.freeze(durationMs);
    }
  }
}
