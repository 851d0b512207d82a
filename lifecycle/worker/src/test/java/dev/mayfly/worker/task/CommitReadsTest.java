package dev.mayfly.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A commit stage goes on with what its worker knows, and still notices a lost file. */
class CommitReadsTest {
  private static final InputFile HEAD = new InputFile("head", 1, "");
  private static final byte[] BYTES = {7};

  private final KnownFiles known = new KnownFiles(1000);
  private final CommitReads reads = new CommitReads("job", known);

  @Test
  void aKnownFileIsGivenBeforeStorageHasAnswered() throws IOException {
    known.put(HEAD.key(), BYTES);
    CompletableFuture<byte[]> answer = new CompletableFuture<>();

    assertThat(reads.read(HEAD, _ -> answer.join())).isEqualTo(BYTES);

    answer.complete(BYTES.clone());
    assertThat(reads.confirm(CommitReadsTest::lost)).isTrue();
  }

  @Test
  void aKnownFileThatStorageHasLostIsNotGivenToTheSecondRun() throws IOException {
    known.put(HEAD.key(), BYTES);
    assertThat(reads.read(HEAD, CommitReadsTest::lost)).isEqualTo(BYTES);

    assertThat(reads.confirm(CommitReadsTest::lost)).isFalse();

    assertThatThrownBy(() -> reads.read(HEAD, CommitReadsTest::lost)).hasMessage("lost");
    assertThat(known.get(HEAD.key())).isNull();
  }

  @Test
  void aReaderThatAsksAgainGetsStoragesBytes() throws IOException {
    assertThat(reads.read(HEAD, _ -> new byte[] {6})).containsExactly(6);

    assertThat(reads.read(HEAD, _ -> BYTES)).isEqualTo(BYTES);
    assertThat(known.get(HEAD.key())).isEqualTo(BYTES);
  }

  @Test
  void theLeastRecentlyUsedFileMakesRoom() {
    known.put("a", new byte[300]);
    known.put("b", new byte[300]);
    assertThat(known.get("a")).isNotNull();

    known.put("c", new byte[300]);

    assertThat(known.get("a")).isNotNull();
    assertThat(known.get("b")).isNull();
  }

  private static byte[] lost(InputFile file) throws IOException {
    throw new IOException("lost");
  }
}
