package dev.mayfly.storage.signing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.Credentials;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** AWS Signature Version 4, for one key, region and service. Thread-safe. */
public final class SigV4 {
  public static final String ALGORITHM = "AWS4-HMAC-SHA256";
  public static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
  public static final String DATE_HEADER = "x-amz-date";
  public static final String PAYLOAD_HEADER = "x-amz-content-sha256";
  private static final int BLOCK_BYTES = 64;

  private final Credentials credentials;
  private final String region;
  private final String service;
  private volatile DayKey dayKey = new DayKey("", new byte[0]);

  private record DayKey(String day, byte[] key) {}

  /**
   * The parts of a request that a signature covers.
   *
   * @param rawPath the path as it is sent
   * @param rawQuery the query as it is sent, without the question mark; may be empty
   * @param headers by lower-case name, {@code host} among them
   * @param payloadHash {@link #sha256Hex} of the body or, for S3, {@link #UNSIGNED_PAYLOAD}
   */
  public record Request(
      String method,
      String rawPath,
      String rawQuery,
      Map<String, String> headers,
      String payloadHash) {}

  public SigV4(Credentials credentials, String region, String service) {
    this.credentials = credentials;
    this.region = region;
    this.service = service;
  }

  public String region() {
    return region;
  }

  /** Returns every header to send: the request's own, and those that authenticate it. */
  public SortedMap<String, String> sign(Request request, Instant now) {
    String timestamp = timestamp(now);
    SortedMap<String, String> headers = new TreeMap<>(request.headers());
    headers.put(DATE_HEADER, timestamp);
    headers.put(PAYLOAD_HEADER, request.payloadHash());
    if (credentials.sessionToken() != null) {
      headers.put("x-amz-security-token", credentials.sessionToken());
    }
    Request signed =
        new Request(
            request.method(),
            request.rawPath(),
            request.rawQuery(),
            headers,
            request.payloadHash());
    headers.put(
        "authorization",
        ALGORITHM
            + " Credential="
            + credentials.accessKey()
            + "/"
            + scope(timestamp)
            + ", SignedHeaders="
            + String.join(";", headers.keySet())
            + ", Signature="
            + signature(signed, timestamp));
    return headers;
  }

  /** The signature of a request with exactly these headers, at a time like 20270105T130000Z. */
  public String signature(Request request, String timestamp) {
    String canonicalHash = sha256Hex(canonical(request).getBytes(UTF_8));
    return signLines(ALGORITHM, timestamp, canonicalHash);
  }

  /** The signature of one chunk of an {@code aws-chunked} body, chained to the one before. */
  public String chunkSignature(String timestamp, String previous, String chunkHash) {
    return signLines(
        ALGORITHM + "-PAYLOAD",
        timestamp,
        previous + "\n" + sha256Hex(new byte[0]) + "\n" + chunkHash);
  }

  public static String sha256Hex(byte[] bytes) {
    return HexFormat.of().formatHex(digest("SHA-256").digest(bytes));
  }

  /** A digest that every JDK has. */
  public static MessageDigest digest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private String signLines(String algorithm, String timestamp, String rest) {
    String text = algorithm + "\n" + timestamp + "\n" + scope(timestamp) + "\n" + rest;
    return HexFormat.of().formatHex(hmac(key(timestamp.substring(0, 8)), text));
  }

  private String canonical(Request request) {
    // S3 signs the path encoded once. Every other service encodes the encoded path again.
    String path = service.equals("s3") ? UrlText.decodePath(request.rawPath()) : request.rawPath();
    StringBuilder text = new StringBuilder(512);
    text.append(request.method()).append('\n').append(UrlText.encodePath(path)).append('\n');
    text.append(canonicalQuery(request.rawQuery())).append('\n');
    SortedMap<String, String> headers = new TreeMap<>(request.headers());
    for (Map.Entry<String, String> header : headers.entrySet()) {
      String value = header.getValue().strip();
      while (value.contains("  ")) {
        value = value.replace("  ", " ");
      }
      text.append(header.getKey()).append(':').append(value).append('\n');
    }
    text.append('\n').append(String.join(";", headers.keySet())).append('\n');
    return text.append(request.payloadHash()).toString();
  }

  private static String canonicalQuery(String rawQuery) {
    List<String> pairs = new ArrayList<>();
    for (Map.Entry<String, String> parameter : UrlText.parseQuery(rawQuery)) {
      // A space sorts before any encoded character, so pairs sort by name and then by value.
      pairs.add(UrlText.encode(parameter.getKey()) + " " + UrlText.encode(parameter.getValue()));
    }
    Collections.sort(pairs);
    return String.join("&", pairs).replace(' ', '=');
  }

  private String scope(String timestamp) {
    return timestamp.substring(0, 8) + "/" + region + "/" + service + "/aws4_request";
  }

  private byte[] key(String day) {
    DayKey cached = dayKey;
    if (!cached.day().equals(day)) {
      byte[] key = ("AWS4" + credentials.secretKey()).getBytes(UTF_8);
      for (String step : List.of(day, region, service, "aws4_request")) {
        key = hmac(key, step);
      }
      cached = new DayKey(day, key);
      dayKey = cached;
    }
    return cached.key();
  }

  /**
   * RFC 2104. Asking for a {@code Mac} would make each worker load five more security providers.
   */
  private static byte[] hmac(byte[] key, String text) {
    MessageDigest sha = digest("SHA-256");
    byte[] block = Arrays.copyOf(key.length > BLOCK_BYTES ? sha.digest(key) : key, BLOCK_BYTES);
    byte[] message = text.getBytes(UTF_8);
    for (int pad : new int[] {0x36, 0x5c}) {
      for (byte b : block) {
        sha.update((byte) (b ^ pad));
      }
      message = sha.digest(message);
    }
    return message;
  }

  private static String timestamp(Instant now) {
    LocalDateTime time = LocalDateTime.ofEpochSecond(now.getEpochSecond(), 0, ZoneOffset.UTC);
    int day = time.getYear() * 10_000 + time.getMonthValue() * 100 + time.getDayOfMonth();
    int clock = 1_000_000 + time.getHour() * 10_000 + time.getMinute() * 100 + time.getSecond();
    return day + "T" + Integer.toString(clock).substring(1) + "Z";
  }
}
