package dev.mayfly.storage.server.s3;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.SigV4Verifier.Verified;
import dev.mayfly.storage.server.disk.StagedFile;
import dev.mayfly.storage.signing.SigV4;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request's body, held to every length and checksum that came with it. One user at a time. */
final class Payload {
  private static final long MAX_STAGED_BYTES = 5L << 30;
  private static final long MAX_HELD_BYTES = 8 << 20;
  private static final String CHECKSUM = "x-amz-checksum-";
  private static final List<String> CHECKSUMS =
      List.of("crc32", "crc32c", "crc64nvme", "sha1", "sha256");

  final Verified signature;

  private final Exchange exchange;
  private final String payloadHash;
  private final @Nullable StagedFile staged;
  private final @Nullable AwsChunks chunks;
  private final ByteArrayOutputStream held = new ByteArrayOutputStream(0);
  private final Map<String, Hash> running = new HashMap<>();
  private final Map<String, byte[]> results = new HashMap<>();

  /**
   * The base64 values that the client gave, by checksum name. A trailer's is "" until it arrives.
   */
  private final Map<String, String> claims = new HashMap<>();

  private long size;

  Payload(Exchange exchange, String payloadHash, Verified signature, @Nullable StagedFile staged)
      throws S3Error {
    this.exchange = exchange;
    this.payloadHash = payloadHash;
    this.signature = signature;
    this.staged = staged;
    this.chunks =
        payloadHash.startsWith("STREAMING-")
            ? new AwsChunks(this::accept, payloadHash.contains("UNSIGNED") ? null : signature)
            : null;
    checkSize(declaredSize());
    collectClaims();
    for (String name : claims.keySet()) {
      running.put(name, Hash.named(name));
    }
    if (hasSignedHash()) {
      running.put("sha256", Hash.named("sha256"));
    }
    if (staged != null) {
      String forEtag = claims.containsKey("crc32c") ? "crc32" : "md5";
      running.put(forEtag, Hash.named(forEtag));
    }
  }

  void write(ByteBuffer bytes) throws IOException {
    if (chunks == null) {
      accept(bytes);
    } else {
      chunks.write(bytes);
    }
  }

  /** Checks the whole body. */
  void finish() throws S3Error {
    if (chunks != null) {
      Map<String, String> trailers = chunks.finish();
      claims.replaceAll((name, claim) -> trailers.getOrDefault(CHECKSUM + name, claim));
    }
    if (declaredSize() >= 0 && declaredSize() != size) {
      throw new S3Error(400, "IncompleteBody", "The body does not have its declared length.");
    }
    running.forEach((name, hash) -> results.put(name, hash.result().get()));
    if (hasSignedHash() && !hex("sha256").equals(payloadHash)) {
      throw new S3Error(
          400, "XAmzContentSHA256Mismatch", "The body is not the one that was signed.");
    }
    for (Map.Entry<String, String> claim : claims.entrySet()) {
      if (!Base64.getEncoder()
          .encodeToString(results.get(claim.getKey()))
          .equals(claim.getValue())) {
        throw new S3Error(400, "BadDigest", "The body does not match its " + claim.getKey() + ".");
      }
    }
  }

  long size() {
    return size;
  }

  byte[] bytes() {
    return held.toByteArray();
  }

  /**
   * The MD5, as in S3, unless the client checks the body with CRC32C. Then it is both CRCs and the
   * size, which cost far less, and a suffix tells tools that it is no MD5. Either way it depends
   * only on the bytes, so a late repeat of a write does not disturb a reader who pinned it.
   */
  String etag() {
    return claims.containsKey("crc32c")
        ? '"' + hex("crc32c") + hex("crc32") + HexFormat.of().toHexDigits(size) + "-1\""
        : '"' + hex("md5") + '"';
  }

  private void collectClaims() {
    String md5 = exchange.header("content-md5");
    if (md5 != null) {
      claims.put("md5", md5);
    }
    // The checksum on the completion of an upload is of the object, not of the request's body.
    boolean completion = staged == null && exchange.query("uploadId") != null;
    for (String name : CHECKSUMS) {
      String claim = exchange.header(CHECKSUM + name);
      if (claim != null && !completion) {
        claims.put(name, claim);
      }
    }
    String trailer = exchange.header("x-amz-trailer");
    if (trailer != null) {
      claims.put(trailer.toLowerCase(Locale.ROOT).replace(CHECKSUM, ""), "");
    }
  }

  private void accept(ByteBuffer bytes) throws IOException {
    size += bytes.remaining();
    checkSize(size);
    for (Hash hash : running.values()) {
      hash.update().accept(bytes.duplicate());
    }
    if (staged != null) {
      staged.write(bytes);
    } else {
      byte[] copy = new byte[bytes.remaining()];
      bytes.get(copy);
      held.writeBytes(copy);
    }
  }

  private long declaredSize() throws S3Error {
    String text =
        exchange.header(chunks == null ? "content-length" : "x-amz-decoded-content-length");
    return text == null ? -1 : BucketCall.number("The length", text, 0, Long.MAX_VALUE);
  }

  private void checkSize(long bytes) throws S3Error {
    long limit = staged == null ? MAX_HELD_BYTES : MAX_STAGED_BYTES;
    if (bytes > limit) {
      throw new S3Error(
          400, "EntityTooLarge", "This request may hold at most " + limit + " bytes.");
    }
  }

  private boolean hasSignedHash() {
    return chunks == null && !payloadHash.equals(SigV4.UNSIGNED_PAYLOAD);
  }

  private String hex(String name) {
    return HexFormat.of().formatHex(results.get(name));
  }
}
