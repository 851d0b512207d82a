package dev.mayfly.storage.s3;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** The parts that an upload has sent, as its completion names them. Used by one thread. */
final class PartList {
  private static final int MOST_LOOKS = 3;

  private record Part(String etag, String crc32c) {}

  private final Map<String, Part> byNumber = new LinkedHashMap<>();
  private boolean hasCopies;
  private int looks;

  void add(String etag, String crc32c, boolean wasSentAgain) {
    byNumber.put(Integer.toString(byNumber.size() + 1), new Part(etag, crc32c));
    hasCopies |= wasSentAgain;
  }

  CharSequence xml() {
    StringBuilder xml = new StringBuilder();
    for (Map.Entry<String, Part> part : byNumber.entrySet()) {
      xml.append("<Part>")
          .append(Xml.element("PartNumber", part.getKey()))
          .append(Xml.element("ETag", part.getValue().etag()))
          .append(Xml.element("ChecksumCRC32C", part.getValue().crc32c()))
          .append("</Part>");
    }
    return xml;
  }

  /**
   * On a bucket with KMS keys each copy of a part gets another ETag, and the last to land wins. So
   * this takes the ETag of each stored part that has the right checksum.
   *
   * @return whether any has changed
   */
  boolean adoptStoredEtags(S3Transport transport, String key, String upload) throws IOException {
    if (!hasCopies || ++looks > MOST_LOOKS) {
      return false;
    }
    boolean changed = false;
    try {
      for (String marker = "0"; ; ) {
        S3Request request = new S3Request("GET", key).parameter("uploadId", upload);
        String page = transport.call(request.parameter("part-number-marker", marker)).text();
        for (String stored : Xml.all(page, "Part")) {
          changed |= adopt(stored);
        }
        if (!ListingPages.isTruncated(page)) {
          return changed;
        }
        marker = Xml.required(page, "NextPartNumberMarker");
      }
    } catch (S3Exception mayNotList) {
      return false;
    }
  }

  private boolean adopt(String xml) {
    String number = Xml.text(xml, "PartNumber");
    Part stored = new Part(Xml.text(xml, "ETag"), Xml.text(xml, "ChecksumCRC32C"));
    Part sent = byNumber.get(number);
    return sent != null
        && sent.crc32c().equals(stored.crc32c())
        && !stored.equals(byNumber.put(number, stored));
  }
}
