package dev.mayfly.formats.file;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.TableOptions;
import java.util.Locale;
import java.util.Map;

/** A file's format and compression. */
public record FileKind(Syntax syntax, Compression compression) {
  /** How rows are written. */
  public enum Syntax {
    CSV,
    TSV,
    JSONL,
    PARQUET
  }

  /** What is wrapped around the whole file. */
  public enum Compression {
    NONE,
    GZIP,
    ZSTD
  }

  private static final Map<String, Syntax> SYNTAXES =
      Map.of(
          "csv",
          Syntax.CSV,
          "tsv",
          Syntax.TSV,
          "tab",
          Syntax.TSV,
          "jsonl",
          Syntax.JSONL,
          "ndjson",
          Syntax.JSONL,
          "json",
          Syntax.JSONL,
          "parquet",
          Syntax.PARQUET);

  /** A file that Mayfly wrote is what its name says. For any other, the options come first. */
  public static FileKind of(InputFile file, TableOptions options) {
    Syntax written = file.written() == null ? null : SYNTAXES.get(extension(file.key()));
    return written == null ? of(file.key(), options) : new FileKind(written, Compression.NONE);
  }

  /** Takes what the options leave open from the end of a key, in any letter case. */
  private static FileKind of(String key, TableOptions options) {
    String name = key.toLowerCase(Locale.ROOT);
    Compression named = compression(name);
    if (named != Compression.NONE) {
      name = name.substring(0, name.lastIndexOf('.'));
    }
    Syntax syntax = options.format() == null ? syntax(key, extension(name)) : options.format();
    if (syntax != Syntax.PARQUET) {
      return new FileKind(syntax, options.compression() == null ? named : options.compression());
    }
    if (named != Compression.NONE && options.format() == null) {
      throw unknown(key);
    }
    // Parquet names the compression of each page itself.
    return new FileKind(syntax, Compression.NONE);
  }

  private static Compression compression(String name) {
    return switch (extension(name)) {
      case "gz", "gzip" -> Compression.GZIP;
      case "zst", "zstd" -> Compression.ZSTD;
      default -> Compression.NONE;
    };
  }

  /** The key that a file has once it is decompressed, with its ending in lower case. */
  public static String plainName(String key) {
    boolean compressed = compression(key.toLowerCase(Locale.ROOT)) != Compression.NONE;
    String name = compressed ? key.substring(0, key.lastIndexOf('.')) : key;
    String ending = extension(name).toLowerCase(Locale.ROOT);
    return SYNTAXES.containsKey(ending)
        ? name.substring(0, name.lastIndexOf('.') + 1) + ending
        : name;
  }

  /** A key without the endings that give its format and compression. */
  public static String stem(String key) {
    String plain = plainName(key);
    return SYNTAXES.containsKey(extension(plain))
        ? plain.substring(0, plain.lastIndexOf('.'))
        : plain;
  }

  /** Whether a file has this syntax. One whose name gives none has not. */
  public static boolean isNamedAs(Syntax syntax, InputFile file, TableOptions options) {
    try {
      return of(file, options).syntax() == syntax;
    } catch (BadInputException e) {
      return false;
    }
  }

  private static Syntax syntax(String key, String extension) {
    Syntax syntax = SYNTAXES.get(extension);
    if (syntax == null) {
      throw unknown(key);
    }
    return syntax;
  }

  private static String extension(String name) {
    int dot = name.lastIndexOf('.');
    return dot < 0 ? "" : name.substring(dot + 1);
  }

  private static BadInputException unknown(String key) {
    return new BadInputException(
        key
            + ": can't tell the format from the name, which should end in .parquet, or in .csv,"
            + " .tsv, .jsonl, .ndjson or .json with an optional .gz or .zst. Set the table option"
            + " format, or leave the file out with a glob such as *.csv in the location.");
  }
}
