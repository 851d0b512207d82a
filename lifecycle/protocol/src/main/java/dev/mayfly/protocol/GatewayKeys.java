package dev.mayfly.protocol;

/** Where gateways keep what lasts only a while. A statement's random id follows each prefix. */
public final class GatewayKeys {
  /** The output paths of queries. Each is published once, so deleting it needs no tombstone. */
  public static final String RESULTS = Layout.PRINTED + ".gateways/";

  /** The paths of the reservations with which the leader closes submit keys. Nothing is stored. */
  public static final String CLOSED = RESULTS + "closed-";

  /** Statements that are too long for a URI. */
  public static final String STATEMENTS = Layout.ROOT + "statements/";

  /**
   * Rows about the catalog that are too large for a plan. Unlike the root's, jobs can scan these.
   */
  public static final String LISTINGS = Layout.PRINTED + ".listings/";

  private GatewayKeys() {}
}
