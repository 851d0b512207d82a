package dev.mayfly.client;

import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * How to reach one cluster, and as whom.
 *
 * @param schedulers the HTTP API of each member
 * @param environment the {@code MAYFLY_STORAGE_*} and {@code MAYFLY_TLS_*} settings
 */
public record Profile(List<URI> schedulers, String token, Map<String, String> environment) {
  /** The profile's name in a cluster folder. */
  public static final String FILE = "client.properties";

  /** The setting that lists the gateways' URLs. */
  public static final String GATEWAYS = "gateways";

  private static final String SCHEDULERS = "schedulers";
  private static final String TOKEN = "token";

  public Profile {
    if (schedulers.isEmpty()) {
      throw new IllegalArgumentException("a profile needs the URL of at least one scheduler");
    }
    for (URI url : schedulers) {
      if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
        throw new IllegalArgumentException(
            "'" + url + "' is not a scheduler's URL, such as http://10.0.0.1:7402");
      }
    }
    schedulers = schedulers.stream().map(url -> url.resolve("/")).toList();
    environment = Map.copyOf(environment);
  }

  /** Reads the profile in a cluster folder. */
  public static Profile read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      throw new IOException(
          "there is no cluster in %s; start one with 'mayfly up', or name one with --cluster"
              .formatted(folder));
    }
    Map<String, String> settings = PrivateFiles.readSettings(file);
    String schedulers = settings.remove(SCHEDULERS);
    String token = settings.remove(TOKEN);
    if (schedulers == null || token == null) {
      throw new IOException(file + " needs both '" + SCHEDULERS + "' and '" + TOKEN + "'");
    }
    return new Profile(
        Arrays.stream(schedulers.split(",", -1)).map(url -> URI.create(url.strip())).toList(),
        token.strip(),
        settings);
  }

  /** Saves this profile in a cluster folder, where only its owner can read it. */
  public void write(Path folder) throws IOException {
    Map<String, String> settings = new HashMap<>(environment);
    settings.put(
        SCHEDULERS, schedulers.stream().map(URI::toString).collect(Collectors.joining(",")));
    settings.put(TOKEN, token);
    PrivateFiles.writeSettings(folder.resolve(FILE), settings);
  }

  /** Saves this profile with a copy of its truststore, in a folder to hand to someone. */
  public void export(Path folder) throws IOException {
    Map<String, String> portable = new HashMap<>(environment);
    String truststore = portable.replace(Tls.TRUSTSTORE, "trust.p12");
    if (truststore != null) {
      PrivateFiles.write(folder.resolve("trust.p12"), Files.readAllBytes(Path.of(truststore)));
    }
    new Profile(schedulers, token, portable).write(folder);
  }

  /** The same cluster, as another user. */
  public Profile withToken(String other) {
    return new Profile(schedulers, other, environment);
  }

  /** Whether it says anything of the bucket. That of a user who is not trusted does not. */
  public boolean hasStorage() {
    return environment.keySet().stream().anyMatch(name -> name.startsWith(StorageSettings.PREFIX));
  }

  /** The gateways that plan its SQL. Without storage, it can run none but through them. */
  public List<URI> gateways() {
    return Arrays.stream(environment.getOrDefault(GATEWAYS, "").split(",", -1))
        .filter(url -> !url.isBlank())
        .map(url -> URI.create(url.strip()))
        .toList();
  }

  /** The same, with these gateways beside the bucket. */
  public Profile planningAt(List<URI> gateways) {
    Map<String, String> all = new HashMap<>(environment);
    all.put(GATEWAYS, gateways.stream().map(URI::toString).collect(Collectors.joining(",")));
    return new Profile(schedulers, token, all);
  }

  /** The same, with these gateways in place of the bucket. */
  public Profile through(List<String> gateways) {
    Map<String, String> rest = new HashMap<>(environment);
    rest.keySet().removeIf(name -> name.startsWith(StorageSettings.PREFIX));
    rest.put(GATEWAYS, String.join(",", gateways));
    return new Profile(schedulers, token, rest);
  }

  /** Leaves out the secrets. */
  @Override
  public String toString() {
    return "Profile" + schedulers;
  }
}
