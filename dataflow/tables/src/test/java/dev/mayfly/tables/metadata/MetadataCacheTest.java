package dev.mayfly.tables.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class MetadataCacheTest {
  @AfterEach
  void turnOff() {
    MetadataCache.keep(0);
  }

  private static List<String> fetchedAmong(int checksum, String... keys) {
    List<String> fetched = new ArrayList<>();
    for (String key : keys) {
      var _ =
          MetadataCache.get(
              key,
              10,
              checksum,
              () -> {
                fetched.add(key);
                return new byte[10];
              });
    }
    return fetched;
  }

  @Test
  void itKeepsNothingUnasked() {
    assertThat(fetchedAmong(1, "a", "a")).containsExactly("a", "a");
  }

  @Test
  void itKeepsTheLastUsedThatFitAndTellsThemApartByChecksum() {
    MetadataCache.keep(20);

    assertThat(fetchedAmong(1, "a", "b", "a", "c", "a", "b")).containsExactly("a", "b", "c", "b");
    assertThat(fetchedAmong(2, "b")).containsExactly("b");
  }
}
