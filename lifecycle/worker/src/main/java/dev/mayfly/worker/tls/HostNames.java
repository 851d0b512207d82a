package dev.mayfly.worker.tls;

import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The plain cases of RFC 9525: an address, a whole name, or a star for a name's first label. The
 * JDK has no public way to check a name outside its own handshake, to which all else is left.
 */
final class HostNames {
  private static final Integer DNS_NAME = 2;
  private static final Integer IP_ADDRESS = 7;

  private HostNames() {}

  /** Whether the certificate is surely for this host. */
  static boolean areIn(X509Certificate certificate, String host)
      throws CertificateParsingException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    InetAddress address = addressOf(host);
    for (List<?> name : names == null ? List.<List<?>>of() : names) {
      if (name.get(1) instanceof String text
          && (address == null
              ? name.get(0).equals(DNS_NAME) && covers(text, host)
              : name.get(0).equals(IP_ADDRESS) && address.equals(addressOf(text)))) {
        return true;
      }
    }
    return false;
  }

  static boolean covers(String pattern, String host) {
    String wanted = host.toLowerCase(Locale.ROOT);
    String given = pattern.toLowerCase(Locale.ROOT);
    int dot = wanted.indexOf('.');
    return given.equals(wanted)
        || (dot > 0 && dot < wanted.lastIndexOf('.') && given.equals("*" + wanted.substring(dot)));
  }

  /** Returns null for a name, which it does not look up. */
  static @Nullable InetAddress addressOf(String host) {
    try {
      return InetAddress.ofLiteral(host);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}
