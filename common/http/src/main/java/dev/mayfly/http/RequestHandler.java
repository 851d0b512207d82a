package dev.mayfly.http;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests. It is called on network threads, so it hands slow work to threads of its own.
 */
@FunctionalInterface
public interface RequestHandler {
  /**
   * Takes a request whose body has arrived, and answers it now or later with {@link
   * Exchange#respond}. An exception becomes a 500.
   */
  void handle(Exchange exchange) throws Exception;

  /**
   * Sees a request before its body. It may refuse the request by responding.
   *
   * @return a sink that takes over the request, with no limit on the body's size; or null to have
   *     the body buffered and {@link #handle} called
   */
  default @Nullable BodySink begin(Exchange exchange) throws IOException {
    return null;
  }

  /** Hears of a request that has been answered with 413, because its body is over the limit. */
  default void refusedAsTooLarge(Exchange exchange) {}
}
