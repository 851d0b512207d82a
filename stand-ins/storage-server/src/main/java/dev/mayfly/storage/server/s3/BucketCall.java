package dev.mayfly.storage.server.s3;

import dev.mayfly.http.Exchange;
import dev.mayfly.storage.server.disk.Bucket;
import dev.mayfly.storage.signing.UrlText;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A request to a bucket that exists.
 *
 * @param key empty if the request is about the bucket itself
 */
record BucketCall(
    Exchange exchange, String bucketName, Bucket bucket, String key, Imitation imitation) {
  private static final int MAX_METADATA_BYTES = 2 << 10;
  private static final int MAX_PAGE = 1_000;
  private static final Set<String> KEPT_HEADERS =
      Set.of("content-type", "content-disposition", "content-language", "cache-control");

  static long number(String what, String text, long least, long most) throws S3Error {
    try {
      long number = Long.parseLong(text.strip());
      if (number >= least && number <= most) {
        return number;
      }
    } catch (NumberFormatException e) {
      throw S3Error.invalid(what + " is not a whole number.");
    }
    throw S3Error.invalid(what + " must be from " + least + " to " + most + ".");
  }

  boolean has(String parameter) {
    return exchange.query(parameter) != null;
  }

  /** A query parameter, or "". */
  String parameter(String name) {
    return Objects.requireNonNullElse(exchange.query(name), "");
  }

  int pageSize(String name) throws S3Error {
    return has(name)
        ? (int) Math.min(MAX_PAGE, number(name, parameter(name), 0, Integer.MAX_VALUE))
        : MAX_PAGE;
  }

  /** Starts a listing's reply. */
  XmlReply listing(String root) {
    XmlReply reply = new XmlReply(root).add("Prefix", listed(parameter("prefix")));
    return has("encoding-type") ? reply.add("EncodingType", "url") : reply;
  }

  /** A key as the client wants listings to spell it. */
  String listed(String text) {
    return has("encoding-type") ? UrlText.encodePath(text) : text;
  }

  /** Whether an object with this ETag, or "" for none, meets the condition in the header. */
  boolean matches(String header, String etag) {
    String wanted = exchange.header(header);
    if (wanted == null || etag.isEmpty()) {
      return false;
    }
    for (String one : wanted.split(",", -1)) {
      if (one.strip().equals("*") || unquoted(one).equals(unquoted(etag))) {
        return true;
      }
    }
    return false;
  }

  boolean passesIfMatch(String etag) {
    return exchange.header("if-match") == null || matches("if-match", etag);
  }

  /** Whether a write may replace the object with this ETag. */
  boolean mayReplace(String etag) {
    return passesIfMatch(etag) && !matches("if-none-match", etag);
  }

  static String unquoted(String etag) {
    return etag.strip().replace("\"", "");
  }

  /** The headers to keep with an object. */
  Map<String, String> metadata() throws S3Error {
    Map<String, String> kept = new HashMap<>();
    int bytes = 0;
    for (String spelled : exchange.headerNames()) {
      String name = spelled.toLowerCase(Locale.ROOT);
      String value = exchange.header(name);
      if (value != null && (name.startsWith("x-amz-meta-") || KEPT_HEADERS.contains(name))) {
        kept.put(name, value);
        bytes += name.length() + value.length();
      }
    }
    if (bytes > MAX_METADATA_BYTES) {
      throw new S3Error(400, "MetadataTooLarge", "Metadata may hold at most 2 KiB.");
    }
    return Map.copyOf(kept);
  }
}
