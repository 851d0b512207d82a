package dev.mayfly.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.SubmitRequest.Part;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PartsTest {
  private final MemoryStore store = new MemoryStore();
  private final Random random = new Random(7);

  @Test
  void everyPartComesBackFromFewObjectsAndABoundedPlan() throws IOException {
    List<byte[]> uses = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      uses.add(i % 10 == 9 ? uses.get(i / 2).clone() : bytes(random.nextInt(1 << (i % 18))));
    }
    Parts parts = new Parts(uses);
    parts.upload(store, "j");
    long inline = 0;
    for (byte[] use : uses) {
      Part part = parts.partFor(use);
      assertThat(content(part)).isEqualTo(use);
      if (part.inline() != null && use.length > Parts.ALWAYS_INLINE) {
        assertThat(use.length).isLessThanOrEqualTo(Limits.INLINE_BLOB);
        inline += use.length;
      }
    }
    assertThat(inline).isBetween(1L, (long) Parts.INLINE_TOTAL);
    assertThat(store.list("")).hasSizeBetween(2, 6);
    for (ObjectInfo object : store.list("")) {
      assertThat(object.key()).endsWith("/upload/" + Parts.sha256(store.get(object.key())));
    }
  }

  @Test
  void sixtyGigabytesOfEqualPayloadsAreOneObject() throws IOException {
    byte[] payload = bytes(4 << 20);
    List<byte[]> uses = new ArrayList<>(Collections.nCopies(15_000, payload));
    uses.add(payload.clone());
    new Parts(uses).upload(store, "j");
    assertThat(store.list("")).extracting(ObjectInfo::size).containsExactly(4L << 20);
  }

  @Test
  void aSmallPartThatManyTasksShareIsNotInlinedForEach() throws IOException {
    byte[] payload = bytes(20_000);
    assertThat(new Parts(Collections.nCopies(1000, payload)).partFor(payload).inline()).isNull();
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private byte[] content(Part part) throws IOException {
    if (part.inline() != null) {
      return part.inline();
    }
    var slice = part.stored();
    String key = Layout.jobFolder("j") + slice.name();
    try (InputStream in = store.read(key, slice.offset(), slice.length(), null)) {
      byte[] bytes = in.readAllBytes();
      assertThat(slice.sha256()).isEqualTo(Parts.sha256(bytes));
      return bytes;
    }
  }
}
