package dev.mayfly.storage.s3;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** One enabled rule of a bucket's lifecycle configuration. */
public record LifecycleRule(String xml) {
  public static List<LifecycleRule> allOf(S3Transport transport) throws IOException {
    return Xml.all(transport.setting("lifecycle"), "Rule").stream()
        .filter(rule -> Xml.text(rule, "Status").equals("Enabled"))
        .map(LifecycleRule::new)
        .toList();
  }

  /** A key is written once, so a rule that spares the newest old versions removes nothing. */
  boolean removesOldVersionsUnder(String prefix) {
    return covers(prefix)
        && !Xml.all(xml, "NoncurrentVersionExpiration").isEmpty()
        && Xml.text(xml, "NewerNoncurrentVersions").isEmpty()
        && Xml.all(xml, "Tag").isEmpty();
  }

  /** Whether an object is old enough at a time. The rule's tags and sizes may still spare it. */
  public boolean mayExpire(String key, String modified, Instant time) {
    for (String expiration : covers(key) ? Xml.all(xml, "Expiration") : List.<String>of()) {
      String date = Xml.text(expiration, "Date");
      String days = Xml.text(expiration, "Days");
      if (!date.isEmpty()) {
        return Instant.parse(date).isBefore(time);
      } else if (!days.isEmpty()) {
        return Instant.parse(modified).plus(Duration.ofDays(Long.parseLong(days))).isBefore(time);
      }
    }
    return false;
  }

  private boolean covers(String key) {
    return key.startsWith(Xml.text(xml, "Prefix"));
  }
}
