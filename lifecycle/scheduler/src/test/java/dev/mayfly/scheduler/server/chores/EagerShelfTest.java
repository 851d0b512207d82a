package dev.mayfly.scheduler.server.chores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.OutputSites;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EagerShelfTest implements OutputSites.Shelf {
  private final BlockingQueue<String> asked = new LinkedBlockingQueue<>();

  @Test
  void asksAheadOnceAndReportsAFailureOnlyToItsQuestion() throws Exception {
    try (EagerShelf shelf = new EagerShelf(this, "broken/b")) {
      assertThat(List.of(asked.take(), asked.take(), asked.take(), asked.take()))
          .containsExactlyInAnyOrder("broken/b/", "broken/b", "broken/", "broken");
      assertThat(shelf.keys("broken/b/")).containsExactly("broken/b/key");
      assertThat(shelf.has("broken/b")).isTrue();
      assertThatThrownBy(() -> shelf.has("broken")).isInstanceOf(IOException.class);
      assertThat(asked).isEmpty();
      assertThat(shelf.someKeys("other/")).containsExactly("other/key");
    }
  }

  @Override
  public List<String> keys(String prefix) {
    return someKeys(prefix);
  }

  @Override
  public List<String> someKeys(String prefix) {
    asked.add(prefix);
    return List.of(prefix + "key");
  }

  @Override
  public boolean has(String key) throws IOException {
    asked.add(key);
    if (key.equals("broken")) {
      throw new IOException("no answer");
    }
    return true;
  }

  @Override
  public String owner(ManifestKey version) {
    return "";
  }

  @Override
  public boolean ownsAny(String analyst, List<ManifestKey> versions) {
    return false;
  }
}
