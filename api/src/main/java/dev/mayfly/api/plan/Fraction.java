package dev.mayfly.api.plan;

/**
 * Which of a group's sorted values a percentile is.
 *
 * @param continuous whether it lies between the two nearest values, or is the first that reaches
 *     the share
 */
public record Fraction(double share, boolean descending, boolean continuous)
    implements Aggregation.Detail {
  public Fraction {
    Checks.require(share >= 0 && share <= 1, "A percentile's fraction must be from 0 to 1");
  }
}
