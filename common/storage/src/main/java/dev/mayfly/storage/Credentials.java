package dev.mayfly.storage;

import dev.mayfly.storage.environment.Variables;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * An access key and its secret. Temporary credentials also have a session token.
 *
 * @param file where they came from, and where their successors will be
 */
public record Credentials(
    String accessKey, String secretKey, @Nullable String sessionToken, @Nullable String file) {
  static final String FILE = "_CREDENTIALS_FILE";

  public Credentials(String accessKey, String secretKey) {
    this(accessKey, secretKey, null);
  }

  public Credentials(String accessKey, String secretKey, @Nullable String sessionToken) {
    this(accessKey, secretKey, sessionToken, null);
  }

  /**
   * Reads the file that {@code PREFIX_CREDENTIALS_FILE} names, or else {@code PREFIX_ACCESS_KEY},
   * {@code PREFIX_SECRET_KEY} and {@code PREFIX_SESSION_TOKEN}, or else the variables that Lambda
   * sets. The sets are never mixed.
   *
   * @throws IllegalArgumentException naming a variable that is missing
   */
  public static Credentials fromEnvironment(Map<String, String> environment, String prefix) {
    String file = Variables.first(environment, prefix + FILE);
    if (file != null) {
      try {
        return read(file);
      } catch (IOException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      }
    }
    if (Variables.first(environment, prefix + "_ACCESS_KEY") == null
        && Variables.first(environment, "AWS_ACCESS_KEY_ID") != null) {
      return fromAwsVariables(environment, null);
    }
    return new Credentials(
        Variables.required(environment, prefix + "_ACCESS_KEY"),
        Variables.required(environment, prefix + "_SECRET_KEY"),
        Variables.first(environment, prefix + "_SESSION_TOKEN"));
  }

  /** The keys to sign with now. A role's keys expire long before a scheduler is restarted. */
  public Credentials current() throws IOException {
    return file == null ? this : read(file);
  }

  private static Credentials read(String file) throws IOException {
    try (Reader in = Files.newBufferedReader(Path.of(file))) {
      Properties lines = new Properties();
      lines.load(in);
      Map<String, String> variables = new HashMap<>();
      lines.stringPropertyNames().forEach(name -> variables.put(name, lines.getProperty(name)));
      return fromAwsVariables(variables, file);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException("cannot read credentials from " + file + ": " + e, e);
    }
  }

  private static Credentials fromAwsVariables(
      Map<String, String> variables, @Nullable String file) {
    return new Credentials(
        Variables.required(variables, "AWS_ACCESS_KEY_ID"),
        Variables.required(variables, "AWS_SECRET_ACCESS_KEY"),
        Variables.first(variables, "AWS_SESSION_TOKEN"),
        file);
  }

  @Override
  public String toString() {
    return "Credentials[" + accessKey + "]";
  }
}
