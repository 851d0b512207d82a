package dev.mayfly.storage.s3;

import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RangeLister;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Lists parts of a prefix with {@code start-after} and {@code delimiter}. */
record S3Ranges(S3Transport transport) implements RangeLister {
  private static final int MOST_PAGES_OF_NAMES = 100;

  @Override
  public Page page(String prefix, String after, int wanted) throws IOException {
    S3Request request = ListingPages.listing(prefix);
    if (!after.isEmpty()) {
      request.parameter("start-after", after);
    }
    while (true) {
      String page = transport.call(request.parameter("max-keys", "" + wanted)).text();
      boolean encoded = ListingPages.isUrlEncoded(page);
      List<ObjectInfo> objects = new ArrayList<>();
      for (String entry : Xml.all(page, "Contents")) {
        objects.add(ListingPages.objectOf(entry, encoded));
      }
      objects.removeIf(object -> Keys.compare(object.key(), after) <= 0);
      boolean isLast = !ListingPages.isTruncated(page);
      if (isLast || !objects.isEmpty()) {
        return new Page(objects, isLast);
      }
      request = following(prefix, page);
    }
  }

  @Override
  public Optional<List<ObjectInfo>> atMost(int most, String prefix, List<Range> ranges)
      throws IOException {
    return new Listing(transport, prefix).atMost(most, ranges);
  }

  @Override
  public List<String> firstNames(String prefix) throws IOException {
    List<String> names = new ArrayList<>();
    S3Request request = ListingPages.listing(prefix);
    for (int pages = 0; pages < MOST_PAGES_OF_NAMES; pages++) {
      String page = transport.call(request.parameter("delimiter", "/")).text();
      boolean encoded = ListingPages.isUrlEncoded(page);
      List<String> folders = Xml.all(page, "CommonPrefixes");
      for (String folder : folders) {
        names.add(ListingPages.key(folder, "Prefix", encoded));
      }
      for (String file : Xml.all(page, "Contents")) {
        names.add(ListingPages.key(file, "Key", encoded));
      }
      if (folders.isEmpty() || !ListingPages.isTruncated(page)) {
        break;
      }
      request = following(prefix, page);
    }
    names.sort(Keys::compare);
    return names;
  }

  private static S3Request following(String prefix, String page) throws IOException {
    return ListingPages.listing(prefix)
        .parameter("continuation-token", Xml.required(page, "NextContinuationToken"));
  }
}
