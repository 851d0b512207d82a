package dev.mayfly.scheduler.api;

import java.util.List;

/**
 * Whose token a request carried, and where else it is good.
 *
 * @param trusted whether the user may run code, name locations and see others' jobs
 * @param members the API of every member
 * @param gateways where the web page runs SQL
 */
public record SignedIn(
    String name, boolean admin, boolean trusted, List<String> members, List<String> gateways) {
  /** The header in which a gateway sends the gateways' secret, beside its user's token. */
  public static final String GATEWAY_HEADER = "Mayfly-Gateway";

  /** The environment variable that gives a gateway that secret. */
  public static final String GATEWAY_VARIABLE = "MAYFLY_GATEWAY_SECRET";
}
