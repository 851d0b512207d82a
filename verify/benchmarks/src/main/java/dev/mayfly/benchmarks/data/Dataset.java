package dev.mayfly.benchmarks.data;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.files.Uploads;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The main job's two tables in storage, and what it should make of them. */
public record Dataset(String clicks, String billing, long rows, long bytes, Answer answer) {

  /** Generates and stores a file of clicks for each entry of {@code rowsPerFile}. */
  public static Dataset generate(ObjectStore store, long seed, int accounts, int[] rowsPerFile)
      throws IOException {
    return generate(
        store, "bench/" + seed + "-" + System.currentTimeMillis(), seed, accounts, rowsPerFile);
  }

  /** The same tables, generated only if no earlier call left them and their answer in the store. */
  public static Dataset kept(ObjectStore store, long seed, int accounts, int[] rowsPerFile)
      throws IOException {
    String folder = "bench/kept-" + seed + "-" + accounts + "-" + Arrays.hashCode(rowsPerFile);
    // Written last, so it also says that the tables are whole.
    String answerKey = folder + "/answer-v1";
    if (store.head(answerKey).isEmpty()) {
      store.put(answerKey, generate(store, folder, seed, accounts, rowsPerFile).answer().save());
    }
    Answer answer = new Answer(new Clickstream(seed, accounts).billing());
    answer.restore(store.get(answerKey));
    long bytes = store.list(folder + "/clicks/").stream().mapToLong(ObjectInfo::size).sum();
    return in(folder, rowsPerFile, bytes, answer);
  }

  /** Stores a local folder's {@code clicks/} and {@code billing/}, which hold CSV files. */
  public static Dataset upload(ObjectStore store, Path local) throws IOException {
    String folder = "bench/local-" + System.currentTimeMillis();
    Uploads.put(store, local.resolve("billing"), folder + "/billing");
    long bytes =
        Uploads.put(store, local.resolve("clicks"), folder + "/clicks").stream()
            .mapToLong(Uploads.Uploaded::size)
            .sum();
    Answer answer = new Answer(store.get(store.list(folder + "/billing/").getFirst().key()));
    try (Stream<Path> files = Files.list(local.resolve("clicks"))) {
      Parallel.map(
          files.toList(),
          Runtime.getRuntime().availableProcessors(),
          file -> {
            answer.add(Files.readAllBytes(file));
            return file;
          });
    }
    return new Dataset(folder + "/clicks/", folder + "/billing/", answer.clicks(), bytes, answer);
  }

  private static Dataset generate(
      ObjectStore store, String folder, long seed, int accounts, int[] rowsPerFile)
      throws IOException {
    Clickstream source = new Clickstream(seed, accounts);
    byte[] billing = source.billing();
    store.put(folder + "/billing/part-00000.csv", billing);
    Answer answer = new Answer(billing);
    long bytes =
        IntStream.range(0, rowsPerFile.length)
            .parallel()
            .mapToLong(
                file -> {
                  byte[] csv = source.clicks(file, rowsPerFile[file]);
                  answer.add(csv);
                  try {
                    store.put(
                        String.format(Locale.ROOT, "%s/clicks/part-%05d.csv", folder, file), csv);
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                  return csv.length;
                })
            .sum();
    return in(folder, rowsPerFile, bytes, answer);
  }

  private static Dataset in(String folder, int[] rowsPerFile, long bytes, Answer answer) {
    return new Dataset(
        folder + "/clicks/",
        folder + "/billing/",
        Arrays.stream(rowsPerFile).asLongStream().sum(),
        bytes,
        answer);
  }
}
