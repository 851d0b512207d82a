package dev.mayfly.storage.s3;

import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.http.Reply;
import dev.mayfly.storage.signing.UrlText;
import java.io.IOException;

/** Asks for one page of a listing, and reads its fields. */
public final class ListingPages {
  private ListingPages() {}

  public static S3Request listing(String prefix) {
    return underPrefix(prefix).parameter("list-type", "2");
  }

  public static S3Request underPrefix(String prefix) {
    return new S3Request("GET", "").parameter("encoding-type", "url").parameter("prefix", prefix);
  }

  public static boolean isTruncated(String page) throws IOException {
    return Xml.required(page, "IsTruncated").equals("true");
  }

  public static boolean isUrlEncoded(String page) {
    return Xml.text(page, "EncodingType").equals("url");
  }

  public static String key(String xml, String element, boolean encoded) throws IOException {
    String key = Xml.required(xml, element);
    return encoded ? UrlText.decode(key) : key;
  }

  public static ObjectInfo objectOf(String entry, boolean encoded) throws IOException {
    long size = Reply.number(Xml.required(entry, "Size"), 10);
    return new ObjectInfo(
        key(entry, "Key", encoded), size, Xml.text(entry, "ETag"), Xml.text(entry, "LastModified"));
  }
}
