package dev.mayfly.platform.link;

import java.time.Duration;

/**
 * The answer to a host's signed request to join. The host dials {@code port} and sends the secret,
 * which works once, before anything else.
 *
 * @param timeout how long either end may be silent before the other gives up on the link
 */
public record LinkTicket(int port, byte[] secret, Duration timeout) {
  public static final String ROUTE = "/hosts/v1/join";
  public static final int SECRET_BYTES = 32;
}
