package dev.mayfly.storage.server.s3;

import dev.mayfly.http.SigV4Verifier.Verified;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Unwraps an {@code aws-chunked} body, however the network divides it. Used by one thread. */
final class AwsChunks {
  private static final int MAX_LINE_BYTES = 512;
  private static final int MAX_TRAILERS = 8;
  private static final Pattern HEADER =
      Pattern.compile("(\\p{XDigit}{1,15})(?:;chunk-signature=(\\p{XDigit}{64}))?");

  /** Takes the unwrapped bytes. */
  interface Target {
    void write(ByteBuffer bytes) throws IOException;
  }

  private final Target target;
  private final @Nullable Verified signed;
  private final MessageDigest chunkHash = SigV4.digest("SHA-256");
  private final StringBuilder line = new StringBuilder();
  private final Map<String, String> trailers = new HashMap<>();
  private String previousSignature;
  private String claimedSignature = "";
  private long remaining;
  private boolean sawLastChunk;

  /**
   * Starts a body.
   *
   * @param signed the request's signature if each chunk has one chained to it, or else null
   */
  AwsChunks(Target target, @Nullable Verified signed) {
    this.target = target;
    this.signed = signed;
    this.previousSignature = signed == null ? "" : signed.signature();
  }

  void write(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      if (remaining > 0) {
        data(bytes);
        continue;
      }
      char next = (char) (bytes.get() & 0xFF);
      if (next == '\n') {
        endLine(line.toString().strip());
        line.setLength(0);
      } else if (line.append(next).length() > MAX_LINE_BYTES) {
        throw malformed();
      }
    }
  }

  /** Ends the body, and returns its trailers by lower-case name. */
  Map<String, String> finish() throws S3Error {
    if (!sawLastChunk) {
      throw new S3Error(400, "IncompleteBody", "The body ended before its last chunk.");
    }
    return trailers;
  }

  private void data(ByteBuffer bytes) throws IOException {
    int count = (int) Math.min(remaining, bytes.remaining());
    ByteBuffer data = bytes.slice(bytes.position(), count);
    bytes.position(bytes.position() + count);
    if (signed != null) {
      chunkHash.update(data.duplicate());
    }
    target.write(data);
    remaining -= count;
    if (remaining == 0) {
      checkSignature();
    }
  }

  private void endLine(String text) throws S3Error {
    if (text.isEmpty()) {
      return;
    }
    if (sawLastChunk) {
      String[] trailer = text.split(":", 2);
      if (trailer.length != 2 || trailers.size() == MAX_TRAILERS) {
        throw malformed();
      }
      trailers.put(trailer[0].toLowerCase(Locale.ROOT), trailer[1].strip());
      return;
    }
    Matcher header = HEADER.matcher(text);
    if (!header.matches()) {
      throw malformed();
    }
    remaining = Long.parseLong(header.group(1), 16);
    claimedSignature = header.group(2) == null ? "" : header.group(2);
    if (remaining == 0) {
      sawLastChunk = true;
      checkSignature();
    }
  }

  private void checkSignature() throws S3Error {
    if (signed != null) {
      String hash = HexFormat.of().formatHex(chunkHash.digest());
      previousSignature =
          signed.signer().chunkSignature(signed.timestamp(), previousSignature, hash);
      HexFormat hex = HexFormat.of();
      if (!MessageDigest.isEqual(hex.parseHex(previousSignature), hex.parseHex(claimedSignature))) {
        throw new S3Error(403, "SignatureDoesNotMatch", "A chunk's signature is wrong.");
      }
    }
  }

  private static S3Error malformed() {
    return S3Error.invalid("The aws-chunked body is malformed.");
  }
}
