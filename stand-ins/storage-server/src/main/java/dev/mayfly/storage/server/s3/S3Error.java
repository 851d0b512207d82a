package dev.mayfly.storage.server.s3;

import dev.mayfly.http.Response;
import java.io.IOException;

/** A refusal, with S3's status and code for it. */
final class S3Error extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;

  S3Error(int status, String code, String message) {
    super(message);
    this.status = status;
    this.code = code;
  }

  static S3Error invalid(String message) {
    return new S3Error(400, "InvalidArgument", message);
  }

  static S3Error unsupported(String what) {
    return new S3Error(501, "NotImplemented", "The bundled store does not support " + what + ".");
  }

  static S3Error preconditionFailed() {
    return new S3Error(412, "PreconditionFailed", "The object is not the one that was expected.");
  }

  static S3Error noSuchKey() {
    return new S3Error(404, "NoSuchKey", "The key does not exist.");
  }

  static S3Error noSuchUpload() {
    return new S3Error(404, "NoSuchUpload", "The upload never began, or has ended.");
  }

  Response response() {
    return new XmlReply("Error")
        .add("Code", code)
        .add("Message", String.valueOf(getMessage()))
        .withStatus(status);
  }
}
