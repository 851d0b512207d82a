package dev.mayfly.simulation.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A logged record applies for ever as it did when it was written. */
class ReplayTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.5.0", "0.6.0"})
  void anEarlierReleasesLogsGiveTheSameVerdictsAndStates(String release) throws IOException {
    List<RecordedLog> logs =
        RecordedLog.read(getClass().getResourceAsStream("/logs-of-" + release + ".gz"));

    assertThat(logs).hasSizeGreaterThan(100);
    assertThat(logs.stream().flatMap(log -> log.firstDifference().stream()).limit(5))
        .as("change what the leader proposes, and not how a record applies")
        .isEmpty();
  }
}
