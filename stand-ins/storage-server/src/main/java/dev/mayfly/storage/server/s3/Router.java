package dev.mayfly.storage.server.s3;

import static dev.mayfly.storage.server.s3.Operation.Kind.OTHER;
import static dev.mayfly.storage.server.s3.Operation.Kind.READ;
import static dev.mayfly.storage.server.s3.Operation.Kind.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.s3.S3Store;
import dev.mayfly.storage.server.disk.Bucket;
import dev.mayfly.storage.server.disk.DataFolder;
import dev.mayfly.storage.server.faults.Quirk;
import dev.mayfly.storage.signing.UrlText;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the operation that a request asks for. Whatever it does not know it refuses, since taking
 * {@code PUT ?tagging} or a copy for a plain PUT would destroy the object.
 */
record Router(DataFolder data, Imitation imitation) {
  /** Query parameters that modify an operation. All others select one. */
  private static final Set<String> ARGUMENTS =
      Set.of(
          "x-id",
          "prefix",
          "delimiter",
          "encoding-type",
          "max-keys",
          "continuation-token",
          "start-after",
          "marker",
          "fetch-owner",
          "max-uploads",
          "key-marker",
          "part-number-marker",
          "max-parts",
          "upload-id-marker");

  Operation route(Exchange exchange) throws S3Error {
    String[] path = exchange.path().split("/", 3);
    if (path.length < 2 || !path[0].isEmpty()) {
      throw S3Error.invalid("The path must start with a slash.");
    }
    String name = path[1];
    String key = path.length == 3 ? path[2] : "";
    String action = exchange.method() + selectors(exchange);
    if (name.isEmpty() && action.equals("GET")) {
      return new Operation("listBuckets", READ, _ -> Listings.buckets(data.bucketNames()));
    }
    if (key.isEmpty() && action.equals("PUT")) {
      return createBucket(name);
    }
    Bucket bucket = data.bucket(name);
    if (bucket == null) {
      throw new S3Error(404, "NoSuchBucket", "The bucket does not exist.");
    }
    String witness = imitation.has(Quirk.NO_WITNESSES) ? null : exchange.header(S3Store.BESIDE);
    if (witness != null && !(bucket.index().containsKey(witness) && bucket.isOnDisk(witness))) {
      throw new S3Error(409, "OtherDisk", "This disk lacks the object that the request names.");
    }
    BucketCall call = new BucketCall(exchange, name, bucket, key, imitation);
    return key.isEmpty() ? onBucket(action, call) : onObject(action, call);
  }

  private Operation createBucket(String name) throws S3Error {
    if (!DataFolder.isBucketName(name)) {
      throw new S3Error(
          400, "InvalidBucketName", "Use 3 to 63 lower-case letters, digits, dots or hyphens.");
    }
    return new Operation(
        "createBucket",
        OTHER,
        _ -> {
          data.createBucket(name);
          return Response.empty(200);
        });
  }

  private static Operation onBucket(String action, BucketCall call) throws S3Error {
    return switch (action) {
      case "HEAD" -> new Operation("headBucket", READ, _ -> Response.empty(200));
      case "GET", "GET list-type" -> new Operation("list", OTHER, _ -> Listings.objects(call));
      case "GET uploads" -> new Operation("listUploads", OTHER, _ -> Listings.uploads(call));
      case "POST delete" ->
          new Operation("deleteBatch", OTHER, body -> ObjectOperations.deleteBatch(call, body));
      default -> throw S3Error.unsupported(action + " on a bucket");
    };
  }

  private static Operation onObject(String action, BucketCall call) throws S3Error {
    if (call.key().getBytes(UTF_8).length > Keys.MAX_BYTES) {
      throw new S3Error(400, "KeyTooLongError", "A key may have " + Keys.MAX_BYTES + " bytes.");
    }
    return switch (action) {
      case "GET" -> new Operation("get", READ, _ -> ObjectOperations.get(call));
      case "HEAD" ->
          call.exchange().header(S3Store.DISK_CHECKSUM) == null
              ? new Operation("head", READ, _ -> ObjectOperations.get(call))
              : new Operation("checksum", OTHER, _ -> ObjectOperations.checksum(call));
      case "PUT" -> ObjectOperations.put(call);
      case "DELETE" -> new Operation("delete", OTHER, body -> ObjectOperations.delete(call, body));
      case "POST uploads" ->
          new Operation("createUpload", OTHER, _ -> MultipartOperations.create(call));
      case "PUT partNumber uploadId" -> MultipartOperations.putPart(call);
      case "GET uploadId" ->
          new Operation("listParts", OTHER, _ -> MultipartOperations.listParts(call));
      case "POST uploadId" ->
          new Operation("completeUpload", WRITE, body -> MultipartOperations.complete(call, body));
      case "DELETE uploadId" ->
          new Operation("abortUpload", OTHER, _ -> MultipartOperations.abort(call));
      default -> throw S3Error.unsupported(action + " on an object");
    };
  }

  private static String selectors(Exchange exchange) {
    return UrlText.parseQuery(exchange.rawQuery()).stream()
        .filter(parameter -> !ARGUMENTS.contains(parameter.getKey()))
        .map(parameter -> " " + parameter.getKey())
        .sorted()
        .collect(Collectors.joining());
  }
}
