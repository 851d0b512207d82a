package dev.mayfly.statements;

import dev.mayfly.protocol.Hashes;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlSettings;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Tells whether two sends of a key are the same statement. Spent keys keep it for good, so what it
 * gives for a statement must never change.
 */
final class StatementHash {
  private StatementHash() {}

  /**
   * Covers the dialect, time zone, catalog and schema, and the tokens with the parameters' values
   * in them.
   */
  static String of(Script script) {
    return of(script.settings(), script.words());
  }

  static String of(SqlSettings settings, List<String> words) {
    MessageDigest digest = Hashes.sha256();
    Stream.concat(
            Stream.of(
                settings.dialect().name(),
                settings.timeZone().getId(),
                Objects.requireNonNullElse(settings.schema(), "")),
            Stream.concat(
                Stream.ofNullable(settings.attachedCatalog()).map(name -> "in " + name),
                words.stream()))
        .forEach(
            word -> digest.update((word.length() + ":" + word).getBytes(StandardCharsets.UTF_8)));
    return HexFormat.of().formatHex(digest.digest());
  }
}
