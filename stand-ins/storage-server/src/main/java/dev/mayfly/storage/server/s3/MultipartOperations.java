package dev.mayfly.storage.server.s3;

import dev.mayfly.http.Response;
import dev.mayfly.storage.server.disk.Description;
import dev.mayfly.storage.server.disk.MultipartUploads.Upload;
import dev.mayfly.storage.server.disk.StagedFile;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Multipart uploads, with S3's limits. Completion joins the parts into an ordinary object. */
final class MultipartOperations {
  private static final int MAX_PARTS = 10_000;
  private static final int MIN_PART_BYTES = 5 << 20;

  private MultipartOperations() {}

  static Response create(BucketCall call) throws IOException {
    Upload upload = call.bucket().uploads().start(call.key(), call.metadata());
    return about(call, "InitiateMultipartUploadResult").add("UploadId", upload.id()).ok();
  }

  static Operation putPart(BucketCall call) throws S3Error {
    int number = partNumber(call.parameter("partNumber"));
    Upload upload = find(call);
    StagedFile staged = upload.stagePart(number);
    return new Operation(
        "putPart",
        Operation.Kind.WRITE,
        staged,
        body -> {
          call.bucket().requireRoomFor(call.key());
          var part =
              new Description(call.key(), staged.size(), body.etag(), Instant.now(), Map.of());
          if (!upload.storePart(staged, part)) {
            throw S3Error.noSuchUpload();
          }
          return Response.empty(200).withHeader("ETag", part.etag());
        });
  }

  static Response complete(BucketCall call, Payload body) throws IOException {
    List<XmlRequest> listed = XmlRequest.parse(body.bytes()).all("Part", MAX_PARTS);
    Upload upload = find(call);
    String etag = upload.unlessEnded(() -> join(call, upload, checkedParts(upload, listed)));
    if (etag == null) {
      throw S3Error.noSuchUpload();
    }
    return about(call, "CompleteMultipartUploadResult").add("ETag", etag).ok();
  }

  static Response abort(BucketCall call) throws IOException {
    find(call).end();
    return Response.empty(204);
  }

  private static NavigableMap<Integer, Description> checkedParts(
      Upload upload, List<XmlRequest> listed) throws IOException {
    NavigableMap<Integer, Description> parts = new TreeMap<>();
    for (XmlRequest entry : listed) {
      int number = partNumber(entry.text("PartNumber"));
      if (!parts.isEmpty() && number <= parts.lastKey()) {
        throw new S3Error(400, "InvalidPartOrder", "Parts must be listed in ascending order.");
      }
      Description part = upload.part(number);
      if (part == null
          || !BucketCall.unquoted(part.etag()).equals(BucketCall.unquoted(entry.text("ETag")))) {
        throw new S3Error(
            400, "InvalidPart", "Part " + number + " is missing or has another ETag.");
      }
      parts.put(number, part);
    }
    if (parts.headMap(parts.lastKey()).values().stream()
        .anyMatch(part -> part.size() < MIN_PART_BYTES)) {
      throw new S3Error(400, "EntityTooSmall", "Every part but the last must have 5 MiB or more.");
    }
    return parts;
  }

  private static String join(BucketCall call, Upload upload, Map<Integer, Description> parts)
      throws IOException {
    MessageDigest ofEtags = SigV4.digest("MD5");
    try (StagedFile staged = call.bucket().stage(call.key())) {
      for (Map.Entry<Integer, Description> part : parts.entrySet()) {
        upload.copyPart(part.getKey(), staged);
        ofEtags.update(HexFormat.of().parseHex(BucketCall.unquoted(part.getValue().etag()), 0, 32));
      }
      String etag = '"' + HexFormat.of().formatHex(ofEtags.digest()) + "-" + parts.size() + '"';
      ObjectOperations.store(call, staged, etag, upload.description().headers());
      upload.end();
      return etag;
    }
  }

  private static Upload find(BucketCall call) throws S3Error {
    Upload upload = call.bucket().uploads().find(call.parameter("uploadId"));
    if (upload == null || !upload.description().key().equals(call.key())) {
      throw S3Error.noSuchUpload();
    }
    return upload;
  }

  private static int partNumber(String text) throws S3Error {
    return (int) BucketCall.number("The part number", text, 1, MAX_PARTS);
  }

  private static XmlReply about(BucketCall call, String root) {
    return new XmlReply(root).add("Bucket", call.bucketName()).add("Key", call.key());
  }
}
