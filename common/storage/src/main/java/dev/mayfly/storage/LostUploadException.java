package dev.mayfly.storage;

import java.io.IOException;

/**
 * Storage no longer has an upload's parts, so its bytes must be sent again. MinIO answers so after
 * a crash between the parts and the end of their completion.
 */
public final class LostUploadException extends IOException {
  private static final long serialVersionUID = 1;

  public LostUploadException(String key, Throwable cause) {
    super("storage lost a part of the upload of " + key, cause);
  }
}
