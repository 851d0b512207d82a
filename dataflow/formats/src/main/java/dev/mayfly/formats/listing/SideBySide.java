package dev.mayfly.formats.listing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;

/** Makes several requests at once. */
public final class SideBySide {
  private static final int WIDTH = 24;

  /** One of them. */
  public interface Request<T, R> {
    R make(T item) throws IOException;
  }

  private SideBySide() {}

  /** The answers, in the items' order. */
  public static <T, R> List<R> map(List<T> items, Request<T, R> request) throws IOException {
    return map(items, WIDTH, request);
  }

  /** The same, with so many at once. */
  public static <T, R> List<R> map(List<T> items, int width, Request<T, R> request)
      throws IOException {
    try {
      return items.stream()
          .gather(Gatherers.mapConcurrent(width, item -> unchecked(request, item)))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static <T, R> R unchecked(Request<T, R> request, T item) {
    try {
      return request.make(item);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
