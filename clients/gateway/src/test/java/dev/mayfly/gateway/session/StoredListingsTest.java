package dev.mayfly.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.storage.MemoryStore;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoredListingsTest {
  private final MemoryStore store = new MemoryStore();

  private String folderOf(String statement, String question) throws IOException {
    Plan scan =
        new StoredListings(store, statement)
            .store(question, Schema.parse("remarks VARCHAR"), Stream.of(Row.of("x")));
    return ((Plan.Scan) scan).location();
  }

  @Test
  void aStatementThatIsPlannedAgainStoresNothingNew() throws IOException {
    // A period may end between two of them.
    assertThat(
            List.of(folderOf("a", "q"), folderOf("a", "q"), folderOf("a", "q")).stream().distinct())
        .hasSizeLessThan(3);
    assertThat(List.of(folderOf("a", "q"), folderOf("a", "r"), folderOf("b", "q")))
        .doesNotHaveDuplicates();
  }
}
