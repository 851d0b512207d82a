package dev.mayfly.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreTrialTest {
  private final MemoryStore memory = new MemoryStore();

  @Test
  void aStoreWhoseListingsLagFailsAndIsLeftEmpty() {
    ObjectStore lagging =
        new ForwardingStore(memory) {
          @Override
          public List<ObjectInfo> list(String prefix) throws IOException {
            return super.list(prefix).stream().limit(2).toList();
          }
        };

    assertThatThrownBy(new StoreTrial(lagging, "t/")::run)
        .hasMessageContaining("list new objects at once");
    assertThat(memory.list("")).isEmpty();
  }

  /** The store in memory ignores an abort. */
  @Test
  void soDoesOneThatCompletesAnAbortedUpload() {
    assertThatThrownBy(new StoreTrial(memory, "t/")::run).hasMessageContaining("is aborted");
  }

  /** Only the text of the settings is looked at. */
  @ParameterizedTest
  @CsvSource({
    "s3.eu-west-1.amazonaws.com, true",
    "s3.amazonaws.com, true",
    "ec2-0-0-0-0.compute-1.amazonaws.com, false",
    "localhost, false"
  })
  void amazonsStoreIsToldOfItsKind(String host, boolean warns) {
    var settings =
        new StorageSettings(List.of(URI.create("https://" + host)), "b", new Credentials("a", "s"));

    assertThat(StoreTrial.costlyKind(settings).isPresent()).isEqualTo(warns);
    assertThat(StoreTrial.costlyKind(settings.withKind(StoreKind.S3))).isEmpty();
  }
}
