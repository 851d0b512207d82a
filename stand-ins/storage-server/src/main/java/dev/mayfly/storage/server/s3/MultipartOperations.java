package dev.mayfly.storage.server.s3;

import dev.mayfly.http.Response;
import dev.mayfly.storage.server.disk.Description;
import dev.mayfly.storage.server.disk.MultipartUploads.Upload;
import dev.mayfly.storage.server.disk.StagedFile;
import dev.mayfly.storage.server.faults.Quirk;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/** Multipart uploads, with S3's limits. Completion joins the parts into an ordinary object. */
final class MultipartOperations {
  private static final int MAX_PARTS = 10_000;
  private static final int MIN_PART_BYTES = 5 << 20;

  private static final String CRC32C = "x-amz-checksum-crc32c";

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
          String etag =
              call.imitation().has(Quirk.DRAWN_PART_ETAGS)
                  ? '"' + UUID.randomUUID().toString().replace("-", "") + '"'
                  : body.etag();
          String checksum = call.exchange().header(CRC32C);
          var part =
              new Description(
                  call.key(),
                  staged.size(),
                  etag,
                  Instant.now(),
                  checksum == null ? Map.of() : Map.of(CRC32C, checksum));
          if (!upload.storePart(staged, part)) {
            throw S3Error.noSuchUpload();
          }
          return Response.empty(200).withHeader("ETag", part.etag());
        });
  }

  static Response complete(BucketCall call, Payload body) throws IOException {
    List<XmlRequest> listed = XmlRequest.parse(body.bytes()).all("Part", MAX_PARTS);
    String etag = call.imitation().etagOfCompleted(call);
    if (etag == null) {
      Upload upload = find(call);
      etag = upload.unlessEnded(() -> join(call, upload, checkedParts(upload, listed)));
    }
    if (etag == null) {
      throw S3Error.noSuchUpload();
    }
    return about(call, "CompleteMultipartUploadResult")
        .add("ETag", call.imitation().has(Quirk.NO_COMPLETION_ETAG) ? "" : etag)
        .ok();
  }

  static Response abort(BucketCall call) throws IOException {
    if (call.imitation().etagOfCompleted(call) == null) {
      find(call).end();
    }
    return Response.empty(204);
  }

  static Response listParts(BucketCall call) throws IOException {
    Upload upload = find(call);
    String marker = call.has("part-number-marker") ? call.parameter("part-number-marker") : "0";
    int last = (int) BucketCall.number("The marker", marker, 0, MAX_PARTS);
    int room = call.pageSize("max-parts");
    XmlReply reply = about(call, "ListPartsResult").add("UploadId", upload.id());
    for (int number = last + 1; number <= MAX_PARTS; number++) {
      Description part = upload.part(number);
      if (part == null) {
        continue;
      }
      if (room-- == 0) {
        return reply.add("IsTruncated", true).add("NextPartNumberMarker", last).ok();
      }
      XmlReply entry =
          new XmlReply("Part")
              .add("PartNumber", number)
              .add("ETag", part.etag())
              .add("Size", part.size());
      String checksum = part.headers().get(CRC32C);
      reply.add(checksum == null ? entry : entry.add("ChecksumCRC32C", checksum));
      last = number;
    }
    return reply.add("IsTruncated", false).ok();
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
      if (!call.imitation().isBeaten(call, upload.description().modified())) {
        ObjectOperations.store(call, staged, etag, upload.description().headers());
      }
      call.imitation().completed(call, etag);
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
