package dev.mayfly.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The SQL that an argument stands for.
 *
 * @param name what its job is called
 * @param origin where it came from, for messages
 */
record QueryText(String name, String origin, String sql) {
  static final String STANDARD_INPUT = "-";

  private static final int MAX_BYTES = 4 << 20;

  /**
   * Every query has a space. A file's name may have one too, and then it exists or ends in .sql.
   */
  static QueryText of(String argument) throws IOException {
    if (argument.equals(STANDARD_INPUT)) {
      return read("query", "standard input", System.in);
    }
    Path file = Path.of(argument);
    if (argument.chars().anyMatch(Character::isWhitespace)
        && !argument.endsWith(".sql")
        && !Files.exists(file)) {
      return new QueryText("query", "the query", argument);
    }
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a SQL file");
    }
    try (InputStream in = Files.newInputStream(file)) {
      return read(String.valueOf(file.getFileName()), file.toString(), in);
    }
  }

  private static QueryText read(String name, String origin, InputStream in) throws IOException {
    byte[] bytes = in.readNBytes(MAX_BYTES + 1);
    if (bytes.length > MAX_BYTES) {
      throw new IOException(origin + " is not SQL of at most 4 MiB");
    }
    try {
      return new QueryText(
          name, origin, UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException e) {
      throw new IOException(origin + " is not UTF-8; save it as that", e);
    }
  }
}
