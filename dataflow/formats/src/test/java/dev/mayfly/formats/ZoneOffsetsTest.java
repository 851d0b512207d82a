package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.ZoneKeys;
import dev.mayfly.formats.value.ZoneOffsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Offsets are the JDK's, in every zone and around every change of its clocks. */
class ZoneOffsetsTest {
  private static long micros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  @Test
  void everyChangeOfClocks() {
    ZoneOffsets offsets = new ZoneOffsets();
    for (String name : ZoneId.getAvailableZoneIds()) {
      ZoneId zone = ZoneId.of(name);
      int key = ZoneKeys.of(zone);
      assertThat(ZoneKeys.zone(key)).isEqualTo(zone.normalized());
      List<Long> ours = new ArrayList<>();
      List<Long> expected = new ArrayList<>();
      for (ZoneOffsetTransition change : zone.getRules().getTransitions()) {
        for (LocalDateTime edge : List.of(change.getDateTimeBefore(), change.getDateTimeAfter())) {
          for (LocalDateTime shown : List.of(edge.minusNanos(1000), edge)) {
            ZonedDateTime time = shown.atZone(zone);
            long instant = offsets.instant(micros(shown.toInstant(ZoneOffset.UTC)), key);
            ours.addAll(List.of(instant, offsets.local(instant, key)));
            expected.add(micros(time.toInstant()));
            expected.add(micros(time.toLocalDateTime().toInstant(ZoneOffset.UTC)));
          }
        }
      }
      assertThat(ours).as(name).isEqualTo(expected);
    }
  }
}
