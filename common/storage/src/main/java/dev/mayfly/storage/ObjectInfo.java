package dev.mayfly.storage;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An object as a listing shows it.
 *
 * @param modified the store's own text for when it took the object. Only a listing gives it, so it
 *     plays no part in equality
 */
public record ObjectInfo(String key, long size, String etag, String modified) {
  public ObjectInfo(String key, long size, String etag) {
    this(key, size, etag, "");
  }

  /** When the store took the object, by its own clock. Zero if it has not said. */
  public long storedAtMs() {
    try {
      return modified.isEmpty() ? 0 : Instant.parse(modified).toEpochMilli();
    } catch (DateTimeParseException unsaid) {
      return 0;
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ObjectInfo that
        && key.equals(that.key)
        && size == that.size
        && etag.equals(that.etag);
  }

  @Override
  public int hashCode() {
    return Objects.hash(key, size, etag);
  }
}
