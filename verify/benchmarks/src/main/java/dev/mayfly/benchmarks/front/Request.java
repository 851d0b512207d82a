package dev.mayfly.benchmarks.front;

import dev.mayfly.storage.signing.UrlText;
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The head of an S3 request.
 *
 * @param key empty if the request is about the bucket
 */
record Request(
    String method,
    String path,
    String key,
    Map<String, String> query,
    Map<String, String> headers) {
  static Request parse(String head) throws ProtocolException {
    List<String> lines = head.strip().lines().toList();
    String[] words = lines.isEmpty() ? new String[0] : lines.getFirst().split(" ", -1);
    if (words.length != 3) {
      throw new ProtocolException("not an HTTP request");
    }
    Map<String, String> headers = new HashMap<>();
    for (String line : lines.subList(1, lines.size())) {
      String[] header = line.split(":", 2);
      headers.put(header[0].toLowerCase(Locale.ROOT), header[header.length - 1].strip());
    }
    if (headers.containsKey("transfer-encoding")) {
      throw new ProtocolException("a request's body needs a length");
    }
    String[] target = words[1].split("\\?", 2);
    Map<String, String> query = new HashMap<>();
    UrlText.parseQuery(target.length == 2 ? target[1] : "")
        .forEach(parameter -> query.put(parameter.getKey(), parameter.getValue()));
    String[] path = UrlText.decodePath(target[0]).split("/", 3);
    return new Request(words[0], target[0], path.length == 3 ? path[2] : "", query, headers);
  }

  boolean changes() {
    return !method.equals("GET") && !method.equals("HEAD");
  }

  /** Its key, or the prefix that it lists. */
  String subject() {
    return key.isEmpty() ? query.getOrDefault("prefix", "") : key;
  }

  /** Its subject, after its bucket's name. Each bucket has request rates of its own. */
  String subjectInBucket() {
    String[] parts = path.split("/", 3);
    return parts[Math.min(1, parts.length - 1)] + ":" + subject();
  }

  /** Whether it is about a file of a result, or a manifest. */
  boolean isPublished() {
    return key.endsWith(".csv") || key.endsWith(".parquet") || key.endsWith(".json");
  }

  long bodyLength() {
    return Long.parseLong(headers.getOrDefault("content-length", "0"));
  }
}
