package dev.mayfly.cluster;

import dev.mayfly.client.PrivateFiles;
import dev.mayfly.client.Profile;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.UserList.Trust;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The variables that a cluster's processes share, as a file in its folder. */
public final class Secrets {
  /** Their file's name in a cluster folder. */
  public static final String FILE = "secrets.properties";

  /** The bucket of a store that the cluster runs itself. */
  public static final String BUCKET = "mayfly";

  /** As long as one of AWS's. */
  private static final int ACCESS_KEY_LENGTH = 20;

  private static final String CLUSTER_SECRET = "MAYFLY_CLUSTER_SECRET";
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  /**
   * Writes all that a new cluster needs: its secrets, an administrator and that user's profile.
   *
   * @param tlsNames the hosts that the certificate is good for, or none to do without TLS
   */
  public static void generate(
      Path folder, List<URI> schedulers, StorageSettings storage, List<String> tlsNames)
      throws IOException {
    Map<String, String> client = new HashMap<>(storage.toEnvironment());
    Map<String, String> secrets = new HashMap<>();
    Files.createDirectories(folder);
    if (!tlsNames.isEmpty()) {
      String password = random();
      Certificates.generate(folder, tlsNames, password);
      client.put(Tls.TRUSTSTORE, Certificates.TRUSTSTORE);
      client.put(Tls.PASSWORD, password);
      secrets.put(Tls.KEYSTORE, Certificates.KEYSTORE);
    }
    secrets.putAll(client);
    secrets.put(CLUSTER_SECRET, random());
    secrets.put("MAYFLY_PLATFORM_ACCESS_KEY", "mayfly");
    secrets.put("MAYFLY_PLATFORM_SECRET_KEY", random());
    for (String ofUsers :
        List.of(Users.FILE, Users.NAMES_FILE, Users.SEEN_FILE, Users.KNOWN_FILE)) {
      Files.deleteIfExists(folder.resolve(ofUsers));
    }
    new Profile(schedulers, Users.add(folder, "admin", Trust.ADMIN), client).write(folder);
    // Last, because its presence says that the rest is there.
    PrivateFiles.writeSettings(folder.resolve(FILE), secrets);
  }

  /**
   * Returns a new keystore for a member, if the certificate that {@link #generate} wrote is in use
   * and does not cover the member's host. The folder's truststore then accepts both.
   */
  public static Optional<Path> certify(Path folder, String member, String host) throws IOException {
    Tls tls = existIn(folder) ? Tls.fromEnvironment(read(folder)) : Tls.NONE;
    return folder.toAbsolutePath().resolve(Certificates.KEYSTORE).toString().equals(tls.keystore())
        ? Certificates.addMember(folder, member, host, tls.password())
        : Optional.empty();
  }

  /**
   * Settings with fresh keys, for a store that has yet to start. The key's name is a secret too,
   * since MinIO takes some writes from anyone who knows it.
   */
  public static StorageSettings newStore(List<URI> endpoints, StoreKind kind) {
    Credentials keys = new Credentials(random().substring(0, ACCESS_KEY_LENGTH), random());
    return new StorageSettings(endpoints, BUCKET, keys).withKind(kind);
  }

  /**
   * Settings for someone else's store, with the keys and the kind in this process's environment.
   */
  public static StorageSettings existingStore(ClusterSpec.ExternalStore store) {
    return new StorageSettings(
        store.endpoints().stream().map(URI::create).toList(),
        store.bucket(),
        store.region(),
        Credentials.fromEnvironment(System.getenv(), StorageSettings.PREFIX),
        null,
        Tls.NONE,
        StoreKind.fromEnvironment(System.getenv()));
  }

  /** Whether a folder has them. */
  public static boolean existIn(Path folder) {
    return Files.exists(folder.resolve(FILE));
  }

  /** Reads them, as environment variables. */
  public static Map<String, String> read(Path folder) throws IOException {
    Map<String, String> secrets = PrivateFiles.readSettings(folder.resolve(FILE));
    String cluster = secrets.get(CLUSTER_SECRET);
    if (cluster != null && !cluster.isEmpty()) {
      secrets.put(SignedIn.GATEWAY_VARIABLE, new Tickets(cluster).gatewaySecret());
    }
    return secrets;
  }

  /** The folder's profile, with the token that its secret gives if it has one. */
  public static Profile operatorOf(Path folder) throws IOException {
    String secret = existIn(folder) ? read(folder).getOrDefault(CLUSTER_SECRET, "") : "";
    Profile own = Profile.read(folder);
    return secret.isEmpty() ? own : own.withToken(new Tickets(secret).operatorSecret());
  }

  /** 160 random bits, which is as long as MinIO lets a secret key be. */
  static String random() {
    byte[] bytes = new byte[20];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
