package dev.mayfly.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.Parallel;
import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;

/** Reads what a job's code printed. */
public final class JobLogs {
  /** Tokens and piece numbers are not padded, so a shorter one is a smaller one. */
  private static final Comparator<String> BY_ATTEMPT =
      Comparator.<String>comparingLong(JobLogs::token)
          .thenComparingInt(String::length)
          .thenComparing(Comparator.naturalOrder());

  private JobLogs() {}

  /** A piece of what the attempt with this fencing token printed. */
  public record Piece(long token, String text) {}

  /** Takes the pieces. */
  public interface Reader {
    void accept(Piece piece) throws IOException;
  }

  /** Hands over the pieces by attempt and then by time, holding only a few in memory. */
  public static void read(ObjectStore store, String job, Reader reader) throws IOException {
    List<List<String>> batches =
        store.list(Layout.logFolder(job)).stream()
            .map(ObjectInfo::key)
            .filter(key -> !key.equals(Layout.timelineKey(job)))
            .sorted(BY_ATTEMPT)
            .gather(Gatherers.windowFixed(4 * Parallel.TRANSFERS))
            .toList();
    for (List<String> keys : batches) {
      List<byte[]> texts = Parallel.map(keys, Parallel.TRANSFERS, store::get);
      for (int i = 0; i < keys.size(); i++) {
        reader.accept(new Piece(token(keys.get(i)), new String(texts.get(i), UTF_8)));
      }
    }
  }

  private static long token(String key) {
    return Layout.attemptOf(key.substring(key.lastIndexOf('/') + 1)).orElse(0);
  }
}
