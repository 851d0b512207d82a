package dev.mayfly.platform.profile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProfileTest {
  @Test
  void theShorthandIsTheStandardMixAndSurvivesJson() {
    Profile profile = Profile.DEFAULT.with("faults", "5%");
    Map<String, Double> spelledOut =
        Map.of("kill", 1.5, "duplicate", 1.5, "cut-reset", 0.75, "cut-silent", 0.75, "freeze", 0.5);
    assertThat(profile).isEqualTo(Profile.DEFAULT.with("faults", spelledOut));
    assertThat(profile.relaysControl()).isTrue();
    assertThat(
            PlatformJson.MAPPER.readValue(
                PlatformJson.MAPPER.writeValueAsString(profile), Profile.class))
        .isEqualTo(profile);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"faults": "5"}                | like 5%
          {"faults": "120%"}             | more than 100%
          {"faults": {"melt": 1}}        | melt
          {"lifetime": "soon"}           | lifetime: 'soon' is not a duration
          {"lifetime": 600}              | lifetime: '600' is not a duration
          {"faultDuration": "60s-5s"}    | low to high
          {"workers": -1}                | workers
          {"lifetme": "1s"}              | no field 'lifetme'
          []                             | JSON object
          """)
  void aMistakeIsNamed(String json, String message) {
    assertThatThrownBy(() -> Profile.DEFAULT.with(PlatformJson.MAPPER.readTree(json)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }
}
