package dev.mayfly.storage.server.s3;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import dev.mayfly.storage.s3.S3Store;
import dev.mayfly.storage.server.disk.Bucket;
import dev.mayfly.storage.server.disk.DataFolder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has each reply say how old its disk is, so that a client notices one that comes and goes between
 * two of the leader's looks. Thread-safe.
 */
final class NewestMarkers {
  private static final String MARKERS = "_mayfly/markers/";
  private static final Pattern NUMBER = Pattern.compile(MARKERS + "(\\d{12})-");

  private final DataFolder data;

  /** A takeover that is refused deletes its marker, and the disk is no older for that. */
  private final Map<String, Long> highest = new ConcurrentHashMap<>();

  NewestMarkers(DataFolder data) {
    this.data = data;
  }

  Response stating(Response response, Exchange exchange) {
    String name = exchange.path().split("/", 3)[1];
    Bucket bucket = data.bucket(name);
    if (bucket == null) {
      return response;
    }
    // A colon follows the digits.
    Matcher last = NUMBER.matcher(String.valueOf(bucket.index().lowerKey(MARKERS + ":")));
    long newest = last.lookingAt() ? Long.parseLong(last.group(1)) : -1;
    return response.withHeader(
        S3Store.NEWEST_MARKER, Long.toString(highest.merge(name, newest, Math::max)));
  }
}
