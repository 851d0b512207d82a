package dev.mayfly.storage.server.s3;

import dev.mayfly.http.Response;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.server.disk.Description;
import dev.mayfly.storage.server.disk.MultipartUploads.Upload;
import dev.mayfly.storage.signing.UrlText;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Lists buckets, objects and uploads. A page of objects costs its own length, not the bucket's. */
final class Listings {
  /** Sorts after any key's next character, so that appending it skips a whole common prefix. */
  private static final String AFTER_ALL = "\uDBFF\uDFFF".repeat(Keys.MAX_BYTES / 4);

  private Listings() {}

  static Response buckets(List<String> names) {
    XmlReply buckets = new XmlReply("Buckets");
    for (String name : names) {
      buckets.add(new XmlReply("Bucket").add("Name", name).add("CreationDate", Instant.EPOCH));
    }
    return new XmlReply("ListAllMyBucketsResult").add(buckets).ok();
  }

  static Response objects(BucketCall call) throws IOException {
    call.bucket().requireCurrent();
    String prefix = call.parameter("prefix");
    String delimiter = call.parameter("delimiter");
    int pageSize = call.pageSize("max-keys");
    NavigableMap<String, Description> index = call.bucket().index();
    XmlReply reply = call.listing("ListBucketResult").add("Name", call.bucketName());
    String last = resumeAfter(call);
    int count = 0;
    Map.Entry<String, Description> next =
        Keys.compare(last, prefix) < 0
            ? index.ceilingEntry(prefix)
            : after(index, last, prefix, delimiter);
    for (; next != null && next.getKey().startsWith(prefix) && count < pageSize; ) {
      last = next.getKey();
      int cut = groupLength(last, prefix, delimiter);
      if (cut >= 0 || call.bucket().isOnDisk(last)) {
        count++;
        reply.add(
            cut < 0
                ? contents(call, next.getValue())
                : new XmlReply("CommonPrefixes")
                    .add("Prefix", call.listed(last.substring(0, cut))));
      }
      next = after(index, last, prefix, delimiter);
    }
    boolean truncated = pageSize > 0 && next != null && next.getKey().startsWith(prefix);
    if (truncated) {
      if (call.has("list-type")) {
        reply.add("NextContinuationToken", UrlText.encode(last));
      } else {
        reply.add("NextMarker", call.listed(last));
      }
    }
    if (!delimiter.isEmpty()) {
      reply.add("Delimiter", call.listed(delimiter));
    }
    return reply.add("KeyCount", count).add("MaxKeys", pageSize).add("IsTruncated", truncated).ok();
  }

  static Response uploads(BucketCall call) throws S3Error {
    String keyMarker = call.parameter("key-marker");
    String idMarker = call.parameter("upload-id-marker");
    int pageSize = call.pageSize("max-uploads");
    XmlReply reply = call.listing("ListMultipartUploadsResult").add("Bucket", call.bucketName());
    List<Upload> rest =
        call.bucket().uploads().list(call.parameter("prefix")).stream()
            .filter(upload -> isAfter(upload, keyMarker, idMarker))
            .toList();
    List<Upload> page = rest.subList(0, Math.min(pageSize, rest.size()));
    for (Upload upload : page) {
      reply.add(
          new XmlReply("Upload")
              .add("Key", call.listed(upload.description().key()))
              .add("UploadId", upload.id())
              .add("Initiated", time(upload.description())));
    }
    boolean truncated = pageSize > 0 && rest.size() > pageSize;
    if (truncated) {
      reply.add("NextKeyMarker", call.listed(page.getLast().description().key()));
      reply.add("NextUploadIdMarker", page.getLast().id());
    }
    return reply.add("IsTruncated", truncated).ok();
  }

  private static boolean isAfter(Upload upload, String keyMarker, String idMarker) {
    int order = Keys.compare(upload.description().key(), keyMarker);
    return order > 0 || (order == 0 && !idMarker.isEmpty() && upload.id().compareTo(idMarker) > 0);
  }

  private static String resumeAfter(BucketCall call) throws S3Error {
    try {
      return call.has("continuation-token")
          ? UrlText.decode(call.parameter("continuation-token"))
          : call.parameter(call.has("list-type") ? "start-after" : "marker");
    } catch (IllegalArgumentException e) {
      throw S3Error.invalid("The continuation token is not one that this store gave.");
    }
  }

  /** The first entry after a key and, if the delimiter puts the key in a group, after the group. */
  private static Map.@Nullable Entry<String, Description> after(
      NavigableMap<String, Description> index, String key, String prefix, String delimiter) {
    int cut = groupLength(key, prefix, delimiter);
    return index.higherEntry(cut < 0 ? key : key.substring(0, cut) + AFTER_ALL);
  }

  /** The length of the common prefix that stands for the key, or -1 if it is listed itself. */
  private static int groupLength(String key, String prefix, String delimiter) {
    int at = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
    return at < 0 ? -1 : at + delimiter.length();
  }

  private static XmlReply contents(BucketCall call, Description object) {
    return new XmlReply("Contents")
        .add("Key", call.listed(object.key()))
        .add("LastModified", time(object))
        .add("ETag", object.etag())
        .add("Size", object.size())
        .add("StorageClass", "STANDARD");
  }

  private static Instant time(Description description) {
    return description.modified().truncatedTo(ChronoUnit.MILLIS);
  }
}
