package dev.mayfly.storage;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An access key and its secret. Temporary credentials also have a session token. */
public record Credentials(String accessKey, String secretKey, @Nullable String sessionToken) {
  public Credentials(String accessKey, String secretKey) {
    this(accessKey, secretKey, null);
  }

  /**
   * Reads {@code PREFIX_ACCESS_KEY}, {@code PREFIX_SECRET_KEY} and {@code PREFIX_SESSION_TOKEN}, or
   * else the variables that Lambda sets. The two sets are never mixed.
   *
   * @throws IllegalArgumentException naming a variable that is missing
   */
  public static Credentials fromEnvironment(Map<String, String> environment, String prefix) {
    boolean aws =
        Variables.first(environment, prefix + "_ACCESS_KEY") == null
            && Variables.first(environment, "AWS_ACCESS_KEY_ID") != null;
    return new Credentials(
        Variables.required(environment, aws ? "AWS_ACCESS_KEY_ID" : prefix + "_ACCESS_KEY"),
        Variables.required(environment, aws ? "AWS_SECRET_ACCESS_KEY" : prefix + "_SECRET_KEY"),
        Variables.first(environment, aws ? "AWS_SESSION_TOKEN" : prefix + "_SESSION_TOKEN"));
  }

  @Override
  public String toString() {
    return "Credentials[" + accessKey + "]";
  }
}
