package dev.mayfly.platform.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.platform.profile.FaultMix;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FaultDeckTest {
  private static List<FaultKind> draws(String rate, long seed, int count) {
    FaultDeck deck = new FaultDeck(FaultMix.parse(rate), new SplittableRandom(seed));
    return Stream.generate(deck::draw).limit(count).toList();
  }

  @Test
  void everySeedDealsTheStandardMixExactly() {
    for (int seed = 0; seed < 200; seed++) {
      List<FaultKind> drawn = draws("5%", seed, 400);
      assertThat(Stream.of(FaultKind.values()).map(kind -> Collections.frequency(drawn, kind)))
          .as("seed " + seed)
          .containsExactly(6, 6, 3, 3, 2, 0, 0, 0, 0);
      assertThat(drawn.subList(0, 40)).filteredOn(Objects::nonNull).hasSize(2);
    }
  }

  @Test
  void otherRatesScale() {
    assertThat(draws("0%", 1, 1000)).containsOnlyNulls();
    assertThat(draws("20%", 1, 1000)).filteredOn(Objects::nonNull).hasSize(200);
    assertThat(draws("100%", 1, 1000)).doesNotContainNull();
  }

  @Test
  void theSeedFixesTheOrder() {
    assertThat(draws("5%", 7, 400))
        .isEqualTo(draws("5%", 7, 400))
        .isNotEqualTo(draws("5%", 8, 400));
  }
}
