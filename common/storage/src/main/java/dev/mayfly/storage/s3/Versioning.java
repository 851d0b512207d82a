package dev.mayfly.storage.s3;

import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;

/** What a bucket does with the objects that are deleted from it. */
public enum Versioning {
  /** They are gone. */
  OFF,
  /** They become old versions, which a lifecycle rule removes. */
  EXPIRING,
  /** They become old versions, and are billed for ever. */
  KEEPING,
  /** These keys may not read the bucket's settings. */
  UNKNOWN;

  /** Asks the bucket about the keys under a prefix. */
  public static Versioning of(StorageSettings settings, RetryLimits patience, String prefix)
      throws IOException {
    S3Transport transport = new S3Transport(settings, patience);
    try {
      if (!Xml.text(transport.setting("versioning"), "Status").equals("Enabled")) {
        return OFF;
      }
      boolean expires =
          LifecycleRule.allOf(transport).stream()
              .anyMatch(rule -> rule.removesOldVersionsUnder(prefix));
      return expires ? EXPIRING : KEEPING;
    } catch (S3Exception e) {
      if (e.is("AccessDenied")) {
        return UNKNOWN;
      }
      throw e;
    } finally {
      transport.close();
    }
  }
}
