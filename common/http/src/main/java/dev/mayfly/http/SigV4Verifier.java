package dev.mayfly.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.signing.SigV4;
import java.security.MessageDigest;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks that requests were signed with one key, for one service in any region. Thread-safe. */
public final class SigV4Verifier {
  private static final Duration MAX_SKEW = Duration.ofMinutes(15);
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX");
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          SigV4.ALGORITHM
              + " Credential=([^/]+)/\\d{8}/([^/]*)/[^/]+/aws4_request, ?"
              + "SignedHeaders=([^,]+), ?Signature=(\\p{XDigit}{64})");

  private final Credentials credentials;
  private final String service;
  private final InstantSource clock;

  /** The signer of the last good request, which has the day's key ready. */
  private volatile SigV4 lastSigner;

  /** A request that must be answered with 403. */
  public static final class Denied extends Exception {
    private static final long serialVersionUID = 1;
    private final String code;

    Denied(String code, String message) {
      super(message, null, false, false);
      this.code = code;
    }

    /** S3's name for the error. */
    public String code() {
      return code;
    }
  }

  /** A good signature, to which the chunks of an {@code aws-chunked} body are chained. */
  public record Verified(SigV4 signer, String timestamp, String signature) {
    /** From then on, the request would be refused. */
    public Instant expiry() {
      return TIMESTAMP.parse(timestamp, Instant::from).plus(MAX_SKEW);
    }
  }

  /**
   * Makes a verifier.
   *
   * @param service "s3" or "lambda"
   */
  public SigV4Verifier(Credentials credentials, String service) {
    this(credentials, service, InstantSource.system());
  }

  public SigV4Verifier(Credentials credentials, String service, InstantSource clock) {
    this.credentials = credentials;
    this.service = service;
    this.clock = clock;
    this.lastSigner = new SigV4(credentials, StorageSettings.DEFAULT_REGION, service);
  }

  /** Checks a request together with its buffered body. */
  public void verify(Exchange exchange) throws Denied {
    verify(exchange, SigV4.sha256Hex(exchange.body()));
  }

  /** Checks a request's head. The caller must hold the body to {@code payloadHash}. */
  public Verified verify(Exchange exchange, String payloadHash) throws Denied {
    String authorization = exchange.header("authorization");
    String timestamp = exchange.header(SigV4.DATE_HEADER);
    Matcher fields = AUTHORIZATION.matcher(authorization == null ? "" : authorization);
    if (!fields.matches() || timestamp == null) {
      throw new Denied("AccessDenied", "The request has no Signature Version 4 headers.");
    }
    if (!fields.group(1).equals(credentials.accessKey())) {
      throw new Denied("InvalidAccessKeyId", "The access key is not known here.");
    }
    checkTime(timestamp);
    Map<String, String> headers = new HashMap<>();
    for (String name : fields.group(3).split(";", -1)) {
      headers.put(name, String.join(",", exchange.headers(name)));
    }
    if (!headers.containsKey("host")) {
      throw new Denied("AccessDenied", "The signature must cover the Host header.");
    }
    SigV4 signer = lastSigner;
    if (!signer.region().equals(fields.group(2))) {
      signer = new SigV4(credentials, fields.group(2), service);
    }
    var request =
        new SigV4.Request(
            exchange.method(), exchange.rawPath(), exchange.rawQuery(), headers, payloadHash);
    String expected = signer.signature(request, timestamp);
    if (!MessageDigest.isEqual(expected.getBytes(UTF_8), fields.group(4).getBytes(UTF_8))) {
      throw new Denied("SignatureDoesNotMatch", "The signature is wrong; check the secret key.");
    }
    lastSigner = signer;
    return new Verified(signer, timestamp, expected);
  }

  private void checkTime(String timestamp) throws Denied {
    Instant signed;
    try {
      signed = TIMESTAMP.parse(timestamp, Instant::from);
    } catch (DateTimeException e) {
      throw new Denied("AccessDenied", "X-Amz-Date is not a time like 20270105T130000Z.");
    }
    if (Duration.between(signed, clock.instant()).abs().compareTo(MAX_SKEW) > 0) {
      throw new Denied(
          "RequestTimeTooSkewed", "The request's time is over 15 minutes from the server's.");
    }
  }
}
