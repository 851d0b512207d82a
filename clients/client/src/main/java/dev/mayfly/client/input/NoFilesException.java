package dev.mayfly.client.input;

import java.nio.file.NoSuchFileException;

/** The cause of a refusal to read a location, no part of which has any file of data. */
public final class NoFilesException extends NoSuchFileException {
  private static final long serialVersionUID = 1;

  NoFilesException(String location) {
    super(location);
  }
}
