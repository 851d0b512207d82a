package dev.mayfly.storage.server.s3;

import dev.mayfly.http.Response;
import dev.mayfly.storage.http.Frames;
import dev.mayfly.storage.s3.S3Store;
import dev.mayfly.storage.server.disk.Description;
import dev.mayfly.storage.server.disk.OpenObject;
import dev.mayfly.storage.server.disk.StagedFile;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Put, get, head and delete. */
final class ObjectOperations {
  private static final int MAX_DELETE_BATCH = 1_000;

  /**
   * So much is checked before a reply begins. Damage further on cuts the reply, and the request for
   * the rest is then told why.
   */
  private static final int CHECKED_AHEAD = 1 << 20;

  private static final Pattern RANGE =
      Pattern.compile("bytes=(?:(\\d{1,18})-(\\d{1,18})?|-(\\d{1,18}))");
  private static final DateTimeFormatter HTTP_DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  private ObjectOperations() {}

  static Operation put(BucketCall call) throws S3Error {
    Map<String, String> metadata = call.metadata();
    StagedFile staged = call.bucket().stage(call.key());
    return new Operation(
        "put",
        Operation.Kind.WRITE,
        staged,
        body -> {
          store(call, staged, body.etag(), metadata);
          return Response.empty(200).withHeader("ETag", body.etag());
        });
  }

  static void store(BucketCall call, StagedFile staged, String etag, Map<String, String> metadata)
      throws IOException {
    var description = new Description(call.key(), staged.size(), etag, Instant.now(), metadata);
    if (!call.bucket().store(staged, description, call::mayReplace)) {
      throw call.bucket().index().containsKey(call.key())
          ? S3Error.preconditionFailed()
          : S3Error.noSuchKey();
    }
  }

  static Response get(BucketCall call) throws IOException {
    OpenObject object = call.bucket().open(call.key());
    if (object == null) {
      throw S3Error.noSuchKey();
    }
    Response response = null;
    try {
      response = answer(call, object);
      return response;
    } finally {
      if (response == null || !(response.body() instanceof Response.FileRange)) {
        object.close();
      }
    }
  }

  static Response checksum(BucketCall call) throws IOException {
    try (OpenObject object = call.bucket().open(call.key())) {
      if (object == null) {
        throw S3Error.noSuchKey();
      }
      return Response.empty(200).withHeader(S3Store.DISK_CHECKSUM, Long.toString(object.crc32c()));
    }
  }

  static Response delete(BucketCall call, Payload body) throws IOException {
    deleteInTime(call, body, List.of(call.key()));
    return Response.empty(204);
  }

  /** Clients store a key again once they know that every try to delete it has expired. */
  private static void deleteInTime(BucketCall call, Payload body, List<String> keys)
      throws IOException {
    if (!call.bucket().delete(keys, body.signature.expiry())) {
      throw new S3Error(403, "RequestTimeTooSkewed", "The request expired before it was applied.");
    }
    call.imitation().deleted(call, keys);
  }

  static Response deleteBatch(BucketCall call, Payload body) throws IOException {
    XmlRequest request = XmlRequest.parse(body.bytes());
    List<XmlRequest> objects = request.all("Object", MAX_DELETE_BATCH);
    if (objects.stream().anyMatch(object -> object.descendants() > 1)) {
      throw S3Error.unsupported("deleting by a version or on a condition");
    }
    List<String> keys = objects.stream().map(object -> object.text("Key")).toList();
    deleteInTime(call, body, keys);
    XmlReply reply = new XmlReply("DeleteResult");
    if (!request.text("Quiet").equals("true")) {
      keys.forEach(key -> reply.add(new XmlReply("Deleted").add("Key", key)));
    }
    return reply.ok();
  }

  private static Response answer(BucketCall call, OpenObject object) throws IOException {
    Description description = object.description();
    if (!call.passesIfMatch(description.etag())) {
      throw S3Error.preconditionFailed();
    }
    if (call.matches("if-none-match", description.etag())) {
      return Response.empty(304).withHeader("ETag", description.etag());
    }
    Map<String, String> headers = new HashMap<>(description.headers());
    headers.putIfAbsent("content-type", "application/octet-stream");
    headers.put("ETag", description.etag());
    headers.put("Last-Modified", HTTP_DATE.format(description.modified()));
    headers.put("Accept-Ranges", "bytes");
    long size = description.size();
    // HTTP has a server ignore a range that it does not understand.
    Matcher range = RANGE.matcher(String.valueOf(call.exchange().header("range")));
    if (!range.matches()) {
      return data(call, 200, headers, object, 0, size);
    }
    long first =
        range.group(1) != null
            ? Long.parseLong(range.group(1))
            : Math.max(0, size - Long.parseLong(range.group(3)));
    long end = range.group(2) == null ? size : Math.min(size, Long.parseLong(range.group(2)) + 1);
    if (first >= end) {
      throw new S3Error(416, "InvalidRange", "The object has " + size + " bytes.");
    }
    headers.put("Content-Range", "bytes " + first + "-" + (end - 1) + "/" + size);
    return data(call, 206, headers, object, first, end - first);
  }

  private static Response data(
      BucketCall call,
      int status,
      Map<String, String> headers,
      OpenObject object,
      long offset,
      long size)
      throws IOException {
    object.checksums().require(offset, offset + Math.min(size, CHECKED_AHEAD));
    boolean framed = call.exchange().header(Frames.HEADER) != null;
    if (framed) {
      headers.put(Frames.HEADER, Long.toString(size));
    }
    return new Response(
        status,
        headers,
        new Response.FileRange(
            object.file(),
            offset,
            size,
            framed ? Frames.sizeFor(size) : 0,
            _ -> {},
            object.checksums()::require));
  }
}
