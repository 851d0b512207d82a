package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.platform.profile.FaultMix;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Says which draws get a fault, and of what kind, so that even a short run has its share.
 *
 * <p>At 5%, each stretch of 20 draws holds exactly one fault, at a random place. The first draw of
 * all holds the first, so that a run with faults switched on never goes without. Kinds are dealt
 * from shuffled hands that each follow the mix.
 */
final class FaultDeck {
  /** The standard mix divides 20 cards without a remainder. */
  private static final int HAND = 20;

  private static final double ROUNDING = 1e-9;

  private final FaultMix mix;
  private final double stretch;
  private final RandomGenerator random;
  private final List<FaultKind> hand = new ArrayList<>();
  private final Map<FaultKind, Double> partCards = new EnumMap<>(FaultKind.class);
  private long draws;
  private long dealt;
  private double nextFaultAt;

  FaultDeck(FaultMix mix, RandomGenerator random) {
    this.mix = mix;
    this.stretch = 100 / mix.totalPercent();
    this.random = random;
  }

  @Nullable FaultKind draw() {
    if (mix.percents().isEmpty() || ++draws <= nextFaultAt) {
      return null;
    }
    nextFaultAt = (++dealt + random.nextDouble()) * stretch;
    while (hand.isEmpty()) {
      dealHand();
    }
    return hand.removeLast();
  }

  private void dealHand() {
    mix.percents()
        .forEach(
            (kind, percent) -> {
              double due = partCards.getOrDefault(kind, 0.0) + HAND * percent / mix.totalPercent();
              int cards = (int) (due + ROUNDING);
              hand.addAll(Collections.nCopies(cards, kind));
              partCards.put(kind, due - cards);
            });
    Collections.shuffle(hand, random);
  }
}
