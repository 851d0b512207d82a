package dev.mayfly.storage;

import dev.mayfly.storage.environment.Variables;
import java.util.Locale;
import java.util.Map;

/**
 * What is behind a store's endpoints. It is a setting, since a proxy can make any store look like
 * another.
 */
public enum StoreKind {
  /** MinIO, or a store that nobody has named. Its safeguards cost requests, and suit any store. */
  MINIO,
  /** Amazon S3. */
  S3,
  /** Mayfly's own server. */
  BUNDLED;

  /** The variable that states the kind. */
  public static final String VARIABLE = StorageSettings.PREFIX + "_KIND";

  /** Reads {@code MAYFLY_STORAGE_KIND}. */
  public static StoreKind fromEnvironment(Map<String, String> environment) {
    String name = Variables.first(environment, VARIABLE);
    try {
      return name == null ? MINIO : valueOf(name.strip().toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          VARIABLE + " must be minio, s3 or bundled, not '" + name + "'", e);
    }
  }

  /**
   * Whether its listings are whole, the deletes that it acknowledges are made, and a completion
   * that is cut off stores all or nothing. None of that holds for MinIO.
   */
  public boolean isTrusted() {
    return this != MINIO;
  }

  /** As the variable spells it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
