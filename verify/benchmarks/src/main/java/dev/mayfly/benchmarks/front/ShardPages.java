package dev.mayfly.benchmarks.front;

import dev.mayfly.storage.Keys;
import dev.mayfly.storage.s3.Xml;
import dev.mayfly.storage.signing.UrlText;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * Merges the pages that bundled stores gave for one listing. Their tokens are keys, so each can go
 * on from the merged page's.
 */
final class ShardPages {
  private static final int LONGEST_PAGE = 1000;

  private record Item(String key, String uploadId, String xml) {}

  private ShardPages() {}

  static String merge(Request request, List<String> pages) {
    boolean uploads = request.query().containsKey("uploads");
    boolean encoded = request.query().containsKey("encoding-type");
    TreeSet<Item> all =
        new TreeSet<>(Comparator.comparing(Item::key, Keys::compare).thenComparing(Item::uploadId));
    for (String page : pages) {
      for (String kind : uploads ? List.of("Upload") : List.of("Contents", "CommonPrefixes")) {
        for (String item : Xml.all(page, kind)) {
          String key = Xml.text(item, kind.equals("CommonPrefixes") ? "Prefix" : "Key");
          all.add(
              new Item(
                  encoded ? UrlText.decodePath(key) : key,
                  Xml.text(item, "UploadId"),
                  "<" + kind + ">" + item + "</" + kind + ">"));
        }
      }
    }
    String asked =
        request.query().getOrDefault(uploads ? "max-uploads" : "max-keys", "" + LONGEST_PAGE);
    // A shard that has more filled its page, so no item that it left out belongs in this one.
    List<Item> page = all.stream().limit(Math.min(LONGEST_PAGE, Long.parseLong(asked))).toList();
    boolean truncated =
        !page.isEmpty()
            && (all.size() > page.size()
                || pages.stream().anyMatch(each -> Xml.text(each, "IsTruncated").equals("true")));

    StringBuilder xml = new StringBuilder(encoded ? Xml.element("EncodingType", "url") : "");
    page.forEach(item -> xml.append(item.xml()));
    if (truncated) {
      Item last = page.getLast();
      String key = encoded ? UrlText.encodePath(last.key()) : last.key();
      if (uploads) {
        xml.append(Xml.element("NextKeyMarker", key));
        xml.append(Xml.element("NextUploadIdMarker", last.uploadId()));
      } else if (request.query().containsKey("list-type")) {
        xml.append(Xml.element("NextContinuationToken", UrlText.encode(last.key())));
      } else {
        xml.append(Xml.element("NextMarker", key));
      }
    }
    String root = uploads ? "ListMultipartUploadsResult" : "ListBucketResult";
    return "<" + root + ">" + xml + Xml.element("IsTruncated", truncated) + "</" + root + ">";
  }
}
