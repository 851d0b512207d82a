package dev.mayfly.storage;

import java.io.IOException;

/**
 * An upload's bytes must be sent again, since storage lost its parts or may have stored it only in
 * part. MinIO does so after a crash or a rolling restart, or when a completion is cut off.
 */
public final class LostUploadException extends IOException {
  private static final long serialVersionUID = 1;

  public LostUploadException(String key, Throwable cause) {
    super("storage lost a part of the upload of " + key + ": " + cause.getMessage(), cause);
  }
}
