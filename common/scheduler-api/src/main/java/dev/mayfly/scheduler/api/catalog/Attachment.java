package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the log holds of an attached catalog, or of one of its tables. Every user may see it, so it
 * has no secret.
 *
 * @param prefixes a catalog's, each as {@code s3://BUCKET/PATH/}. All its files lie under them
 * @param properties how gateways reach a catalog. The scheduler does not read them
 * @param uuid a table's, to which its grants are bound
 */
public record Attachment(
    List<String> prefixes, Map<String, String> properties, @Nullable String uuid) {
  /** The first level at which a catalog can be attached. */
  public static final int LEVEL = 7;

  /** A schema's. */
  public static final Attachment NONE = ofCatalog(List.of(), Map.of());

  public static Attachment ofCatalog(List<String> prefixes, Map<String, String> properties) {
    return new Attachment(prefixes, properties, null);
  }

  public static Attachment ofTable(String uuid) {
    return new Attachment(List.of(), Map.of(), uuid);
  }

  /** Whether a name of the form {@code s3://BUCKET/KEY} lies under one of the prefixes. */
  public boolean covers(String location) {
    return prefixes.stream().anyMatch(location::startsWith) && !(location + "/").contains("/../");
  }
}
