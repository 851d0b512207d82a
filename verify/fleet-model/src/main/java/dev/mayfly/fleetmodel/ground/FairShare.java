package dev.mayfly.fleetmodel.ground;

import java.util.Arrays;

/**
 * Something that is shared out in each round: first all ask, then it settles, and then all take.
 * Small demands are met in full, and the others get the same.
 */
public final class FairShare {
  private final double capacity;
  private double[] demands = new double[16];
  private int count;
  private double asked;
  private double level = Double.POSITIVE_INFINITY;
  private double load;

  public FairShare(double capacity) {
    this.capacity = capacity;
  }

  public void ask(double demand) {
    if (demand > 0) {
      if (count == demands.length) {
        demands = Arrays.copyOf(demands, 2 * count);
      }
      demands[count++] = demand;
      asked += demand;
    }
  }

  /** Ends the asking, and forgets it for the next round. */
  public void settle() {
    load = Math.min(1, asked / capacity);
    level = asked <= capacity ? Double.POSITIVE_INFINITY : levelThatFills();
    count = 0;
    asked = 0;
  }

  private double levelThatFills() {
    Arrays.sort(demands, 0, count);
    double left = capacity;
    int met = 0;
    while (met < count - 1 && demands[met] * (count - met) < left) {
      left -= demands[met++];
    }
    return left / (count - met);
  }

  /** The part of a demand that is met. */
  public double partOf(double demand) {
    return demand <= level ? 1 : level / demand;
  }

  /** The part of the capacity that is in use. */
  public double load() {
    return load;
  }
}
