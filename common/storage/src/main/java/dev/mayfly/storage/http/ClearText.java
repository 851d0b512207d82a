package dev.mayfly.storage.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps tokens, keys and rows from crossing a network without TLS, unless an operator allows it.
 */
public final class ClearText {
  private static final String ALLOWED = "MAYFLY_TRUSTED_NETWORK";

  private ClearText() {}

  /** Refuses a server that other machines could reach without TLS. */
  public static void refuseOn(String bind, Map<String, String> environment) {
    if (Tls.fromEnvironment(environment).keystore() == null && !isLoopback(bind)) {
      refuse("on " + bind + "; set " + Tls.KEYSTORE, environment);
    }
  }

  /** Refuses a server with no TLS on this address, unless the machine has no network at all. */
  public static void refusePlainOn(String bind, String remedy, Map<String, String> environment)
      throws IOException {
    for (NetworkInterface link : NetworkInterface.networkInterfaces().toList()) {
      if (!link.isLoopback() && !isLoopback(bind)) {
        refuse("on " + bind + "; " + remedy, environment);
      }
    }
  }

  /** Refuses a plain URL of another machine. */
  public static void refuseTo(URI url, Map<String, String> environment) {
    if ("http".equals(url.getScheme()) && !isThisMachine(url.getHost())) {
      refuse("to " + url + "; use https", environment);
    }
  }

  public static boolean isLoopback(String host) {
    try {
      return Stream.of(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException e) {
      return false;
    }
  }

  private static boolean isThisMachine(String host) {
    try {
      return isLoopback(host)
          || NetworkInterface.getByInetAddress(InetAddress.getByName(host)) != null;
    } catch (IOException unknown) {
      return false;
    }
  }

  private static void refuse(String where, Map<String, String> environment) {
    if (!"1".equals(environment.get(ALLOWED))) {
      throw new IllegalArgumentException(
          "tokens and data would cross the network in the clear %s, or set %s=1 if nobody else can reach that network"
              .formatted(where, ALLOWED));
    }
  }
}
