package dev.mayfly.scheduler.server.chores;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WitnessedWorkTest {
  private final List<String> named = new ArrayList<>();
  private final ObjectStore store =
      new ForwardingStore(new MemoryStore()) {
        @Override
        public boolean has(String key, Gate gate) throws IOException {
          gate.witness().ifPresent(named::add);
          return behind.has(key, gate);
        }

        @Override
        public boolean deleteCleanly(List<String> keys, Gate gate) throws IOException {
          gate.witness().ifPresent(named::add);
          return behind.deleteCleanly(keys, gate);
        }
      };
  private final WitnessedWork work = new WitnessedWork(store, "witness", _ -> new Event.Done());

  @BeforeEach
  void fill() throws IOException {
    store.put("witness", new byte[0]);
    store.put("mark", new byte[5]);
  }

  @Test
  void aPutReplacesAnObjectWithOtherBytes() throws IOException {
    work.run(new Effect.Put("mark", ByteString.copyFromUtf8("sound")));

    assertThat(ByteString.copyFrom(store.get("mark")).toStringUtf8()).isEqualTo("sound");
  }

  @Test
  void aLookAndADeleteNameTheirWitnessToTheStore() throws IOException {
    assertThat(work.run(new Effect.FindKey("mark"))).isEqualTo(new Event.Listed(List.of("mark")));
    work.run(new Effect.Delete(List.of("mark")));

    assertThat(named).containsExactly("witness", "witness");
  }
}
