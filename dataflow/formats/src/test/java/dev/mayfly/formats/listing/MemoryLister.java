package dev.mayfly.formats.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/** Lists files that it holds in memory. */
public final class MemoryLister implements FileLister {
  /** Tells files apart only by their folders and endings. */
  public static final Likeness PLAIN = new Likeness(List.of(), Pattern.compile("_"), List.of());

  public final NavigableMap<String, InputFile> files = new TreeMap<>(KeyRange::compare);
  public final AtomicInteger requests = new AtomicInteger();
  private final int page;

  public MemoryLister(int page) {
    this.page = page;
  }

  public void add(String key, long size) {
    files.put(key, new InputFile(key, size, "etag"));
  }

  /** All its files, as runs in key order. */
  public List<InputFile> surveyed() throws IOException {
    return new Survey(List.of(new KeyRange("", "", null)), PLAIN, this)
        .toTheEnd().found().stream()
            .sorted(Comparator.comparing(InputFile::key, KeyRange::compare))
            .toList();
  }

  @Override
  public List<InputFile> list(String prefix, String after, int wanted) {
    requests.incrementAndGet();
    assertThat(new String(after.getBytes(UTF_8), UTF_8))
        .as("text that can be sent")
        .isEqualTo(after);
    return files.tailMap(after, false).values().stream()
        .dropWhile(file -> KeyRange.compare(file.key(), prefix) < 0)
        .takeWhile(file -> file.key().startsWith(prefix))
        .limit(Math.min(page, wanted))
        .toList();
  }
}
