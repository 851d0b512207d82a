package dev.mayfly.storage;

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
  public static Versioning of(StorageSettings settings, Patience patience, String prefix)
      throws IOException {
    S3Transport transport = new S3Transport(settings, patience);
    try {
      if (!Xml.text(setting(transport, "versioning"), "Status").equals("Enabled")) {
        return OFF;
      }
      boolean expires =
          Xml.all(setting(transport, "lifecycle"), "Rule").stream()
              .anyMatch(rule -> expires(rule, prefix));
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

  /** Returns a setting's XML, which is empty if the bucket or the store has no such setting. */
  private static String setting(S3Transport transport, String name) throws IOException {
    try {
      return transport.call(S3Request.setting(name)).text();
    } catch (S3Exception e) {
      if (e.is("NotImplemented") || e.is("NoSuchLifecycleConfiguration")) {
        return "";
      }
      throw e;
    }
  }

  /** A key is written once, so a rule that spares the newest old versions removes nothing. */
  private static boolean expires(String rule, String prefix) {
    return Xml.text(rule, "Status").equals("Enabled")
        && prefix.startsWith(Xml.text(rule, "Prefix"))
        && !Xml.all(rule, "NoncurrentVersionExpiration").isEmpty()
        && Xml.text(rule, "NewerNoncurrentVersions").isEmpty()
        && Xml.all(rule, "Tag").isEmpty();
  }
}
