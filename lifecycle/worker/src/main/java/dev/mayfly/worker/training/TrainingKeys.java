package dev.mayfly.worker.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import javax.net.ssl.SSLContext;

/** A key for loopback that lasts until it is closed. */
public final class TrainingKeys implements AutoCloseable {
  private final Path folder;
  private final Tls tls;

  /** Has the JDK's keytool make a key, with {@code RSA} or {@code EC}. */
  public TrainingKeys(String algorithm) throws IOException, InterruptedException {
    this(algorithm, algorithm.equals("EC") ? 256 : 2048);
  }

  /** The same with any algorithm and size that it knows. */
  public TrainingKeys(String algorithm, int bits) throws IOException, InterruptedException {
    folder = Files.createTempDirectory("mayfly-training-");
    tls = new Tls(file().toString(), truststore().toString(), UUID.randomUUID().toString());
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", algorithm, "-dname", "CN=training"));
    command.addAll(
        algorithm.equals("EC")
            ? List.of("-groupname", "secp" + bits + "r1")
            : List.of("-keysize", String.valueOf(bits)));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1,dns:localhost", "-startdate", "-1d"));
    command.addAll(List.of("-keystore", file().toString(), "-storepass", tls.password()));
    ProcessBuilder keytool = new ProcessBuilder(command).redirectErrorStream(true);
    keytool.environment().clear();
    Process process = keytool.start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("keytool could not make a key to train with: " + said);
    }
    writeTruststore();
  }

  /** As a cluster writes its own, with no password. */
  private void writeTruststore() throws IOException {
    try (OutputStream out = Files.newOutputStream(truststore())) {
      KeyStore keys = KeyStore.getInstance(file().toFile(), tls.password().toCharArray());
      KeyStore trust = KeyStore.getInstance("PKCS12");
      trust.load(null, null);
      trust.setCertificateEntry("training", keys.getCertificate(keys.aliases().nextElement()));
      trust.store(out, null);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make a truststore to train with", e);
    }
  }

  private Path truststore() {
    return folder.resolve("trust.p12");
  }

  private Path file() {
    return folder.resolve("keys.p12");
  }

  public SSLContext serverContext() throws IOException {
    return Objects.requireNonNull(tls.serverContext());
  }

  /** The variables that make a worker trust the key. */
  public Map<String, String> environment() {
    return Map.of(Tls.TRUSTSTORE, truststore().toString(), Tls.PASSWORD, tls.password());
  }

  @Override
  public void close() throws IOException {
    Files.delete(file());
    Files.delete(truststore());
    Files.delete(folder);
  }
}
