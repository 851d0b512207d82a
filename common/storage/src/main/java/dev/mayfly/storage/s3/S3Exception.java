package dev.mayfly.storage.s3;

import java.io.IOException;

/** An error that the store answered with. */
public final class S3Exception extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;

  S3Exception(String request, int status, String body) {
    super(
        (request
                + " was answered with "
                + status
                + " "
                + Xml.text(body, "Code")
                + " "
                + Xml.text(body, "Message"))
            .strip());
    this.status = status;
    this.code = Xml.text(body, "Code");
  }

  public int status() {
    return status;
  }

  public boolean is(String errorCode) {
    return code.equals(errorCode);
  }

  /** Whether the refusal is about the object, and not about the caller's key, token or clock. */
  public boolean isDenial() {
    return is("AccessDenied") || is("InvalidObjectState");
  }

  /** Whether the store has turned the request away, so that it can't take effect later. */
  boolean isTurnedAway() {
    return is("SlowDown") || is("ExpiredToken") || is("RequestTimeTooSkewed");
  }

  /** Whether the same request may succeed later or elsewhere. */
  public boolean isPassing() {
    return switch (code) {
      case "InternalError",
          "SlowDown",
          "ServiceUnavailable",
          "RequestTimeout",
          "OperationAborted",
          "ConditionalRequestConflict",
          "IncompleteBody",
          "BadDigest",
          "XAmzContentChecksumMismatch" ->
          true;
      default -> (status >= 500 && status != 501) || status == 429 || status == 408;
    };
  }
}
