package dev.mayfly.storage;

import dev.mayfly.storage.environment.Variables;
import dev.mayfly.storage.http.Tls;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Where a bucket is and how to reach it.
 *
 * @param endpoints equivalent servers, each {@code http[s]://host[:port]}
 * @param proxy {@code host:port} of a SOCKS5 proxy
 * @param tls whom to trust at {@code https} endpoints
 * @param clock holds in this process only
 */
public record StorageSettings(
    List<URI> endpoints,
    String bucket,
    String region,
    Credentials credentials,
    @Nullable String proxy,
    Tls tls,
    StoreKind kind,
    SigningClock clock) {
  public static final String DEFAULT_REGION = "us-east-1";

  /** The start of the names of the variables that hold the store's credentials. */
  public static final String PREFIX = "MAYFLY_STORAGE";

  private static final String ENDPOINTS = PREFIX + "_ENDPOINTS";
  private static final String BUCKET = PREFIX + "_BUCKET";
  private static final String REGION = PREFIX + "_REGION";
  private static final String PROXY = PREFIX + "_PROXY";

  public StorageSettings {
    endpoints = List.copyOf(endpoints);
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("storage needs at least one endpoint");
    }
    for (URI endpoint : endpoints) {
      boolean web = "http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme());
      if (!web || endpoint.getHost() == null || endpoint.getRawPath().length() > 1) {
        throw new IllegalArgumentException(
            "a storage endpoint must look like http://host:port, not " + endpoint);
      }
    }
  }

  /** Settings that sign by the machine's clock. */
  public StorageSettings(
      List<URI> endpoints,
      String bucket,
      String region,
      Credentials credentials,
      @Nullable String proxy,
      Tls tls,
      StoreKind kind) {
    this(endpoints, bucket, region, credentials, proxy, tls, kind, SigningClock.MACHINE);
  }

  /** Settings for the default region, with no proxy, no truststore and every safeguard. */
  public StorageSettings(List<URI> endpoints, String bucket, Credentials credentials) {
    this(endpoints, bucket, DEFAULT_REGION, credentials, null, Tls.NONE, StoreKind.MINIO);
  }

  /**
   * Reads the {@code MAYFLY_STORAGE_*} and {@code MAYFLY_TLS_*} variables.
   *
   * @throws IllegalArgumentException naming a variable that is missing
   */
  public static StorageSettings fromEnvironment(Map<String, String> environment) {
    List<URI> endpoints = new ArrayList<>();
    for (String url : Variables.required(environment, ENDPOINTS).split(",", -1)) {
      endpoints.add(URI.create(url.strip()));
    }
    String region = Variables.first(environment, REGION, "AWS_REGION");
    return new StorageSettings(
        endpoints,
        Variables.required(environment, BUCKET),
        region == null ? DEFAULT_REGION : region,
        Credentials.fromEnvironment(environment, PREFIX),
        Variables.first(environment, PROXY),
        Tls.fromEnvironment(environment),
        StoreKind.fromEnvironment(environment));
  }

  /** The name of a cluster's scratch bucket. They are numbered from one. */
  public static String scratchBucket(String ownBucket, int number) {
    return ownBucket + "-scratch-" + number;
  }

  public StorageSettings withBucket(String name) {
    return new StorageSettings(endpoints, name, region, credentials, proxy, tls, kind, clock);
  }

  public StorageSettings withClock(SigningClock other) {
    return new StorageSettings(endpoints, bucket, region, credentials, proxy, tls, kind, other);
  }

  public StorageSettings withTls(Tls other) {
    return new StorageSettings(endpoints, bucket, region, credentials, proxy, other, kind, clock);
  }

  /** The same bucket, on a store of a known kind. */
  public StorageSettings withKind(StoreKind known) {
    return new StorageSettings(endpoints, bucket, region, credentials, proxy, tls, known, clock);
  }

  /** The variables that let another process reach the bucket. They never name a keystore. */
  public Map<String, String> toEnvironment() {
    StringJoiner urls = new StringJoiner(",");
    endpoints.forEach(endpoint -> urls.add(endpoint.toString()));
    Map<String, String> environment = new HashMap<>();
    environment.put(ENDPOINTS, urls.toString());
    environment.put(BUCKET, bucket);
    environment.put(REGION, region);
    environment.put(StoreKind.VARIABLE, kind.toString());
    environment.put(PREFIX + "_ACCESS_KEY", credentials.accessKey());
    environment.put(PREFIX + "_SECRET_KEY", credentials.secretKey());
    if (credentials.sessionToken() != null) {
      environment.put(PREFIX + "_SESSION_TOKEN", credentials.sessionToken());
    }
    if (credentials.file() != null) {
      environment.put(PREFIX + Credentials.FILE, credentials.file());
    }
    if (proxy != null) {
      environment.put(PROXY, proxy);
    }
    if (tls.truststore() != null) {
      environment.put(Tls.TRUSTSTORE, tls.truststore());
      environment.put(Tls.PASSWORD, tls.password());
    }
    return environment;
  }

  /** The same store, reached at only one of its nodes. */
  public StorageSettings withEndpoint(URI node) {
    return new StorageSettings(List.of(node), bucket, region, credentials, proxy, tls, kind, clock);
  }

  /** The bucket of which this one has the name of a scratch bucket, or else itself. */
  public static String withoutScratchSuffix(String bucket) {
    return bucket.replaceFirst("-scratch-[0-9]+$", "");
  }
}
