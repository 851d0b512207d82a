package dev.mayfly.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs and checks the tickets that let a worker dial in. Thread-safe. */
public final class Tickets {
  /** What a ticket says: which invocation carried it, and until when it admits a new worker. */
  public record Ticket(long invocation, Instant expires) {}

  private final SecretKeySpec key;

  public Tickets(String clusterSecret) {
    key = new SecretKeySpec(clusterSecret.getBytes(UTF_8), "HmacSHA256");
  }

  /** Returns the ticket as signed text. */
  public String sign(Ticket ticket) {
    String claims = ticket.invocation() + "." + ticket.expires().toEpochMilli();
    return claims + "." + signature(claims);
  }

  /** Returns what the text says, if this cluster signed it. The caller checks the expiry. */
  public Optional<Ticket> verify(String text) {
    String[] parts = text.split("\\.", -1);
    if (parts.length != 3
        || !MessageDigest.isEqual(
            signature(parts[0] + "." + parts[1]).getBytes(UTF_8), parts[2].getBytes(UTF_8))) {
      return Optional.empty();
    }
    return Optional.of(
        new Ticket(Long.parseLong(parts[0]), Instant.ofEpochMilli(Long.parseLong(parts[1]))));
  }

  /** Names the cluster without giving away its secret. */
  public String clusterId() {
    return HexFormat.of().formatHex(Base64.getUrlDecoder().decode(signature("cluster")), 0, 6);
  }

  /** What a gateway shows to the scheduler. It can sign no ticket, and join no log. */
  public String gatewaySecret() {
    return signature("gateway");
  }

  /** The token with which whoever holds the cluster's secret changes users and accepts a loss. */
  public String operatorSecret() {
    return signature("operator");
  }

  /** Lets a gateway act for the user with this id, which has no dot. */
  public String signProxy(String user, Instant expires) {
    String claims = user + "." + expires.toEpochMilli();
    return claims + "." + signature("proxy " + claims);
  }

  /** The id in such a text, if this cluster signed it and it has not expired. */
  public Optional<String> userOfProxy(String text, Instant now) {
    String[] parts = text.split("\\.", -1);
    return parts.length == 3
            && MessageDigest.isEqual(
                signature("proxy " + parts[0] + "." + parts[1]).getBytes(UTF_8),
                parts[2].getBytes(UTF_8))
            && now.toEpochMilli() < Long.parseLong(parts[1])
        ? Optional.of(parts[0])
        : Optional.empty();
  }

  /** Shows that a scheduler of this cluster stored these bytes of a user. */
  public String signUser(byte[] user) {
    return HexFormat.of()
        .formatHex(
            Base64.getUrlDecoder().decode(signature("user " + HexFormat.of().formatHex(user))));
  }

  private String signature(String claims) {
    try {
      Mac mac = Mac.getInstance(key.getAlgorithm());
      mac.init(key);
      byte[] signature = mac.doFinal(("ticket " + claims).getBytes(UTF_8));
      return Base64.getUrlEncoder().withoutPadding().encodeToString(signature);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HmacSHA256", e);
    }
  }
}
