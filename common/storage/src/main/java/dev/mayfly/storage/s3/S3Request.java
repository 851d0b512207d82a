package dev.mayfly.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.signing.SigV4;
import dev.mayfly.storage.signing.UrlText;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A request that can be signed and sent any number of times. What it says is fixed once sent. */
public final class S3Request {
  static final String IF_ABSENT = "if-none-match";

  final String method;

  /** Empty for a request about the bucket. */
  final String key;

  final Map<String, String> headers = new HashMap<>();
  final AtomicInteger sends = new AtomicInteger();
  String query = "";
  byte[] body = new byte[0];
  int bodyLength;
  boolean isSetting;

  TryCheck check = TryCheck.NONE;

  /** The sends that the store has said it will not carry out. */
  int turnedAway;

  /** Whether the store has answered any try with an error that may pass. */
  boolean wasPutOff;

  /**
   * Whether it gets no copies, because no other node may answer it, or its silence has a meaning.
   */
  boolean isSentOnce;

  /** For a write that is asked about when it is late. */
  LateWrite.@Nullable Inquiry inquiry;

  /** If set, the path that it has in place of the bucket's. */
  @Nullable String ownPath;

  ObjectStore.Gate gate = ObjectStore.Gate.OPEN;

  String payloadHash = SigV4.UNSIGNED_PAYLOAD;

  /** The time that the store may need, beyond the stall deadline, before it starts to answer. */
  long workMillis;

  public S3Request(String method, String key) {
    this.method = method;
    this.key = key;
  }

  /** Whether S3 bills it as a read. A listing is not. */
  boolean isRead() {
    return method.equals("HEAD") || (method.equals("GET") && !key.isEmpty());
  }

  /** Whether it is a read or a listing. */
  boolean changesNothing() {
    return method.equals("GET") || method.equals("HEAD");
  }

  /**
   * Whether two copies may be under way at once, and the slower be cut off. On a store that is not
   * trusted, parts and completions may not, since the slower one could undo the other.
   */
  boolean mayRace(StoreKind kind) {
    if (isSentOnce) {
      return false;
    }
    return changesNothing()
        || createsOnly()
        || query.equals("uploads=")
        || (kind.isTrusted() && (isCompletion() || query.startsWith("partNumber=")));
  }

  /**
   * Whether a refusal of a copy says that the store took an earlier one, and only its reply is
   * late.
   */
  boolean wasTaken(int status) {
    return (status == 412 && createsOnly()) || (status == 404 && isCompletion());
  }

  private boolean isCompletion() {
    return method.equals("POST") && query.startsWith("uploadId=");
  }

  boolean createsOnly() {
    return headers.containsKey(IF_ABSENT);
  }

  boolean isDelete() {
    return method.equals("DELETE") || query.equals("delete=");
  }

  public S3Request checkedBy(TryCheck judge) {
    check = judge;
    return this;
  }

  S3Request guardedBy(ObjectStore.Gate guard) {
    gate = guard;
    guard.witness().ifPresent(witness -> headers.put(S3Store.BESIDE, witness));
    return this;
  }

  /** Forbids copies. */
  public S3Request sentOnce() {
    isSentOnce = true;
    return this;
  }

  /** Sends it to a path outside the bucket. */
  public S3Request atPath(String path) {
    ownPath = path;
    return this;
  }

  /** Signs the hash of its body, which is otherwise left out. */
  public S3Request withSignedBody() {
    payloadHash = SigV4.sha256Hex(body);
    return this;
  }

  public S3Request allowingMillis(long work) {
    workMillis = work;
    return this;
  }

  /** Reads one of the bucket's settings, such as {@code lifecycle}. */
  static S3Request setting(String name) {
    S3Request request = new S3Request("GET", "").parameter(name, "");
    request.isSetting = true;
    return request;
  }

  public S3Request parameter(String name, String value) {
    query += (query.isEmpty() ? "" : "&") + name + "=" + UrlText.encode(value);
    return this;
  }

  S3Request header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  /**
   * Sets bulk bytes. The signature covers their CRC32C, which is far cheaper than their SHA-256.
   */
  S3Request data(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    body = bytes;
    bodyLength = length;
    byte[] checksum = ByteBuffer.allocate(4).putInt((int) crc.getValue()).array();
    return header("x-amz-checksum-crc32c", Base64.getEncoder().encodeToString(checksum));
  }

  /** Sets bytes that need no checksum, since they will be discarded. */
  public S3Request filler(byte[] bytes) {
    body = bytes;
    bodyLength = bytes.length;
    return this;
  }

  S3Request xml(String root, CharSequence content) {
    String namespace = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";
    body = ("<" + root + namespace + ">" + content + "</" + root + ">").getBytes(UTF_8);
    bodyLength = body.length;
    payloadHash = SigV4.sha256Hex(body);
    byte[] md5 = SigV4.digest("MD5").digest(body);
    return header("content-md5", Base64.getEncoder().encodeToString(md5));
  }
}
