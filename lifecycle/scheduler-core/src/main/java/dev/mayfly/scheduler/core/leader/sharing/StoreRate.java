package dev.mayfly.scheduler.core.leader.sharing;

/**
 * Finds how many reads a second the store serves, which for S3 grows with a bucket's past load. It
 * rises while scans use it up, and falls back to what was served once more workers gain nothing. It
 * never falls below the assumed rate, since a store may also refuse reads at random.
 */
final class StoreRate {
  private static final double FIRST_STEP = 2;

  /** After the limit was met. Each step that succeeds is followed by one twice as large. */
  private static final double CAREFUL_STEP = 1.1;

  /** Scans that get this share of the rate are held back by it. */
  private static final double USED_UP = 0.8;

  private static final double THROTTLED_SHARE = 0.03;

  /** Keeps the store busy while workers come and go. */
  private static final double HEADROOM = 1.05;

  /** Periods in which workers that are added may still be warming up, and between two tries. */
  private static final int PATIENCE = 3;

  private final double assumed;
  private double rate;
  private double step = FIRST_STEP;

  // How things stood when the rate last rose, and for how many periods that has been in vain.
  private double servedBefore;
  private int workersBefore;
  private int periodsInVain;

  private int periodsOfRest;

  StoreRate(double assumed) {
    this.assumed = assumed;
    rate = assumed;
  }

  static boolean isThrottled(double served, double throttled) {
    return throttled > THROTTLED_SHARE * served;
  }

  int perSecond() {
    return (int) rate;
  }

  /** Hears what all scans together do in a second, once in each period. */
  void observe(double served, double throttled, int workers) {
    // Some stores refuse nothing, and only answer more slowly.
    double widened = workersBefore == 0 ? 1 : (double) workers / workersBefore;
    boolean inVain = widened > CAREFUL_STEP && served < servedBefore * (1 + (widened - 1) / 4);
    periodsInVain = inVain ? periodsInVain + 1 : 0;
    if (isThrottled(served, throttled)) {
      settleAt(HEADROOM * served);
    } else if (periodsInVain >= PATIENCE) {
      settleAt(served / widened);
    } else if (periodsOfRest > 0) {
      // Scans that get more than the rate are still narrowing.
      periodsOfRest -= served < CAREFUL_STEP * rate ? 1 : 0;
    } else if (served >= USED_UP * rate && step * served > rate) {
      rate = step * served;
      if (served > servedBefore * (1 + step) / 2) {
        step = workersBefore == 0 ? step : Math.min(FIRST_STEP, step * step);
        servedBefore = served;
        workersBefore = workers;
      }
    }
  }

  private void settleAt(double found) {
    rate = Math.max(assumed, found);
    step = CAREFUL_STEP;
    periodsOfRest = PATIENCE;
    servedBefore = 0;
    workersBefore = 0;
  }
}
