package dev.mayfly.system.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.signing.UrlText;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;

/** Answers for a bucket with more files than a test has time to store. */
final class MadeUpBucket {
  static final String NAME = "made-up";
  private static final Pattern RANGE = Pattern.compile("(?im)^range: *bytes=(\\d+)-(\\d+)");

  /** Each file's text, by its key. */
  final NavigableMap<String, String> files = new ConcurrentSkipListMap<>();

  Optional<String> answer(String head) {
    URI target = URI.create(head.split(" ", 3)[1]);
    if (!target.getPath().startsWith("/" + NAME)) {
      return Optional.empty();
    } else if (target.getRawQuery() != null) {
      Map<String, String> query = new HashMap<>();
      UrlText.parseQuery(target.getRawQuery())
          .forEach(pair -> query.put(pair.getKey(), pair.getValue()));
      return Optional.of(reply("200 OK", listing(query)));
    }
    String text = Objects.requireNonNull(files.get(target.getPath().substring(NAME.length() + 2)));
    var range = RANGE.matcher(head).results().findFirst().orElseThrow();
    int first = Integer.parseInt(range.group(1));
    int last = Math.min(Integer.parseInt(range.group(2)), text.length() - 1);
    return Optional.of(
        reply(
            "206 Part\r\nETag: \"%d\"\r\nContent-Range: bytes %d-%d/%d"
                .formatted(text.hashCode(), first, last, text.length()),
            text.substring(first, last + 1)));
  }

  private String listing(Map<String, String> query) {
    String prefix = query.getOrDefault("prefix", "");
    String after =
        query.getOrDefault("continuation-token", query.getOrDefault("start-after", prefix));
    StringBuilder xml = new StringBuilder("<ListBucketResult>");
    int left = Integer.parseInt(query.getOrDefault("max-keys", "1000"));
    Map.Entry<String, String> file;
    while ((file = files.higherEntry(after)) != null
        && file.getKey().startsWith(prefix)
        && --left >= 0) {
      after = file.getKey();
      int slash = query.containsKey("delimiter") ? after.indexOf('/', prefix.length()) : -1;
      if (slash < 0) {
        xml.append("<Contents><Key>" + after + "</Key><Size>" + file.getValue().length());
        xml.append("</Size><ETag>\"" + file.getValue().hashCode() + "\"</ETag></Contents>");
      } else {
        xml.append(
            "<CommonPrefixes><Prefix>" + after.substring(0, slash) + "/</Prefix></CommonPrefixes>");
        after = after.substring(0, slash) + "/~";
      }
    }
    return xml
        + "<IsTruncated>%b</IsTruncated><NextContinuationToken>%s</NextContinuationToken></ListBucketResult>"
            .formatted(left < 0, after);
  }

  private static String reply(String status, String body) {
    return "HTTP/1.1 "
        + status
        + "\r\nContent-Length: "
        + body.getBytes(UTF_8).length
        + "\r\n\r\n"
        + body;
  }
}
