package dev.mayfly.client.input;

import static dev.mayfly.api.task.InputFile.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.CheckedInput;
import dev.mayfly.api.task.InputFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class CheckedInputTest {
  private static final int SIZE = 3 * BLOCK_BYTES + 5;

  private final byte[] stored = new byte[SIZE];
  private final InputFile file = publish();
  private int requests;
  private final CheckedInput input =
      new CheckedInput(
          (_, offset, length) -> {
            requests++;
            return new ByteArrayInputStream(stored, (int) offset, (int) length);
          });

  @Test
  void everyRangeAroundTheEdgesOfBlocksIsExact() throws IOException {
    int[] edges = {0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, SIZE - 5, SIZE - 1, SIZE};
    for (int from : edges) {
      for (int to : Arrays.stream(edges).filter(edge -> edge >= from).toArray()) {
        byte[] read = input.read(file, from, to - from).readAllBytes();
        assertThat(Arrays.mismatch(read, Arrays.copyOfRange(stored, from, to))).isEqualTo(-1);
      }
    }
  }

  @Test
  void noByteOfACorruptBlockIsDeliveredEvenIfTheDamageIsOutsideTheRange() throws IOException {
    stored[2 * BLOCK_BYTES - 1]++;
    InputStream in = input.read(file, BLOCK_BYTES - 3, 10);
    assertThat(in.readNBytes(3)).hasSize(3);
    assertThatThrownBy(in::read)
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("out.csv is corrupt", "offset " + BLOCK_BYTES);
    assertThatThrownBy(in::read).isInstanceOf(BadInputException.class);
    assertThat(input.read(file, SIZE - 5, 5).readAllBytes()).hasSize(5);
  }

  @Test
  void aBlockThatIsDamagedOnTheWayIsReadAgain() throws IOException {
    byte[] flipped = stored.clone();
    flipped[BLOCK_BYTES + 7] ^= 8;
    var flaky =
        new CheckedInput(
            (_, offset, length) ->
                new ByteArrayInputStream(
                    requests++ < 3 ? flipped : stored, (int) offset, (int) length));

    assertThat(Arrays.mismatch(flaky.read(file, 0, SIZE).readAllBytes(), stored)).isEqualTo(-1);
  }

  @Test
  void shortReadsOfOneBlockFetchItOnce() throws IOException {
    for (int offset = 0; offset < BLOCK_BYTES; offset += 100_000) {
      assertThat((byte) input.read(file, offset, 1).read()).isEqualTo(stored[offset]);
    }
    assertThat(requests).isOne();
  }

  private InputFile publish() {
    new Random(1).nextBytes(stored);
    List<Integer> checksums = new ArrayList<>();
    for (int start = 0; start < SIZE; start += BLOCK_BYTES) {
      CRC32C crc = new CRC32C();
      crc.update(stored, start, Math.min(BLOCK_BYTES, SIZE - start));
      checksums.add((int) crc.getValue());
    }
    return new InputFile("out.csv", SIZE, "etag", checksums);
  }
}
