package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.client.PrivateFiles;
import dev.mayfly.storage.http.Tls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One self-signed certificate that every server of a cluster presents. */
final class Certificates {
  static final String FOLDER = "tls";
  static final String KEYSTORE = FOLDER + "/server.p12";
  static final String TRUSTSTORE = FOLDER + "/trust.p12";

  private static final String ALIAS = "mayfly";
  private static final String SUBJECT = "CN=mayfly";

  private Certificates() {}

  /** Writes the stores, and the same in PEM with the names that MinIO looks for. */
  static void generate(Path folder, List<String> hosts, String password) throws IOException {
    KeyStore keys = newKey(hosts, password);
    try {
      byte[] certificate = pem("CERTIFICATE", keys.getCertificate(ALIAS).getEncoded());
      byte[] key = pem("PRIVATE KEY", keys.getKey(ALIAS, password.toCharArray()).getEncoded());
      PrivateFiles.write(folder.resolve(FOLDER + "/public.crt"), certificate);
      PrivateFiles.write(folder.resolve(FOLDER + "/private.key"), key);
      KeyStore trust = KeyStore.getInstance("PKCS12");
      trust.load(null, null);
      trust.setCertificateEntry(ALIAS, keys.getCertificate(ALIAS));
      write(keys, folder.resolve(KEYSTORE), password);
      write(trust, folder.resolve(TRUSTSTORE), null);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot store the cluster's certificate: " + e.getMessage(), e);
    }
  }

  /**
   * Gives a member a key of its own if the shared certificate does not name its host, and adds that
   * to the truststore. No other server's certificate changes, so nothing that works stops working.
   */
  static Optional<Path> addMember(Path folder, String name, String host, String password)
      throws IOException {
    try {
      KeyStore shared =
          KeyStore.getInstance(folder.resolve(KEYSTORE).toFile(), password.toCharArray());
      // An operator may have put a store of their own under the same file name.
      if (!(shared.getCertificate(ALIAS) instanceof X509Certificate certificate)
          || !certificate.getIssuerX500Principal().getName().equals(SUBJECT)
          || covers(shared, host)) {
        return Optional.empty();
      }
      Path file = folder.resolve(FOLDER).resolve("member-" + name + ".p12");
      // A repeat must not make a key that the members who have since restarted do not trust.
      if (Files.exists(file)
          && covers(KeyStore.getInstance(file.toFile(), password.toCharArray()), host)) {
        return Optional.of(file);
      }
      KeyStore keys = newKey(List.of(host), password);
      KeyStore trust =
          KeyStore.getInstance(folder.resolve(TRUSTSTORE).toFile(), password.toCharArray());
      trust.setCertificateEntry("member-" + trust.size(), keys.getCertificate(ALIAS));
      write(trust, folder.resolve(TRUSTSTORE), null);
      write(keys, file, password);
      return Optional.of(file);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make a certificate for " + host + ": " + e.getMessage(), e);
    }
  }

  private static boolean covers(KeyStore keys, String host) throws GeneralSecurityException {
    return keys.getCertificate(ALIAS) instanceof X509Certificate certificate
        && certificate.getSubjectAlternativeNames().stream()
            .anyMatch(covered -> covered.get(1).equals(host));
  }

  /** The JDK has no public API that signs a certificate. */
  private static KeyStore newKey(List<String> hosts, String password) throws IOException {
    String names =
        hosts.stream()
            .distinct()
            .map(host -> (host.matches("[\\d.]+|.*:.*") ? "ip:" : "dns:") + host)
            .collect(Collectors.joining(","));
    Path scratch = Files.createTempDirectory("mayfly");
    Path file = scratch.resolve("server.p12");
    try {
      Tools.run(
          List.of(
              Installation.jdkTool("keytool"),
              "-genkeypair",
              "-alias",
              ALIAS,
              "-keyalg",
              "EC",
              "-groupname",
              "secp256r1",
              "-validity",
              "3650",
              "-startdate",
              "-1d",
              "-dname",
              SUBJECT,
              "-ext",
              "san=" + names,
              "-keystore",
              file.toString(),
              "-storepass:env",
              Tls.PASSWORD),
          Map.of(Tls.PASSWORD, password));
      return KeyStore.getInstance(file.toFile(), password.toCharArray());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read the key that keytool made: " + e.getMessage(), e);
    } finally {
      Files.deleteIfExists(file);
      Files.delete(scratch);
    }
  }

  /** A truststore holds no secret, and checking a password would slow every cold worker. */
  private static void write(KeyStore store, Path file, @Nullable String password)
      throws IOException, GeneralSecurityException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    store.store(bytes, password == null ? null : password.toCharArray());
    PrivateFiles.write(file, bytes.toByteArray());
  }

  private static byte[] pem(String kind, byte[] der) {
    String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return ("-----BEGIN " + kind + "-----\n" + text + "\n-----END " + kind + "-----\n")
        .getBytes(US_ASCII);
  }
}
