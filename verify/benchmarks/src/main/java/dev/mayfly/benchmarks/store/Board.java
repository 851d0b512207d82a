package dev.mayfly.benchmarks.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.Parallel;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/** Where the machines leave each other numbers, in the store itself, to keep in step. */
record Board(ObjectStore store) {
  static final String FOLDER = "bench-store/";

  private static final Duration POLL = Duration.ofMillis(500);

  void post(String topic, String author, long... numbers) throws IOException {
    String text = Arrays.toString(numbers).replaceAll("[\\[\\] ]", "");
    store.put(FOLDER + topic + "/" + author, text.getBytes(UTF_8));
  }

  /** Waits for so many authors, and returns what those posted who were in time. */
  List<long[]> await(String topic, int authors, Duration limit)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(limit);
    List<ObjectInfo> posts = store.list(FOLDER + topic + "/");
    while (posts.size() < authors && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL);
      posts = store.list(FOLDER + topic + "/");
    }
    if (posts.isEmpty()) {
      throw new IOException("no other machine reached the step '" + topic + "'");
    }
    return Parallel.map(
        posts,
        Parallel.TRANSFERS,
        post ->
            Arrays.stream(new String(store.get(post.key()), UTF_8).split(",", -1))
                .mapToLong(Long::parseLong)
                .toArray());
  }

  /** Deletes the posts and the load's objects. */
  void clear() throws IOException {
    store.delete(store.list(FOLDER).stream().map(ObjectInfo::key).toList());
  }
}
