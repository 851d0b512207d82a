package dev.mayfly.scheduler.api.catalog;

/**
 * A table whose owner has declared upkeep, as the leader offers it to gateways.
 *
 * @param key the submit key for its next job, so that all gateways start one between them
 * @param token stands for the owner who last changed it, for a while and only beside the gateways'
 *     secret
 */
public record TendedTable(String id, EntryName name, long version, String key, String token) {
  /** Leaves out the token. */
  @Override
  public String toString() {
    return name.toString();
  }
}
