package dev.mayfly.worker.tls;

import dev.mayfly.storage.http.JdkTls;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.http.TlsClient;
import io.netty.internal.tcnative.Library;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.TrustManager;

/** BoringSSL where it can be loaded, and the JDK's TLS elsewhere. */
public enum BoringTls implements TlsClient.Library {
  LIBRARY;

  @Override
  public TlsClient forCluster(Tls files) throws IOException {
    if (!isLoaded()) {
      return JdkTls.LIBRARY.forCluster(files);
    }
    TrustManager own = files.clusterTrust();
    return new BoringClient(
        List.of(Lazy.of(own)), new Lazy<>(() -> JdkTls.LIBRARY.forCluster(files)));
  }

  @Override
  public TlsClient forServices(Tls files) throws IOException {
    if (!isLoaded()) {
      return JdkTls.LIBRARY.forServices(files);
    }
    // Reading the JDK's authorities takes a new process a tenth of a second.
    Lazy<TrustManager> authorities = new Lazy<>(() -> managerOf(Tls.NONE));
    return new BoringClient(
        files.truststore() == null
            ? List.of(authorities)
            : List.of(Lazy.of(managerOf(files)), authorities),
        new Lazy<>(() -> JdkTls.LIBRARY.forServices(files)));
  }

  private static TrustManager managerOf(Tls files) throws IOException {
    return files.trustManagers().getTrustManagers()[0];
  }

  static boolean isLoaded() {
    return Native.LOADED;
  }

  /** Netty's own loader would start much of Netty. */
  private static final class Native {
    static final boolean LOADED = load();

    private static boolean load() {
      String processor = System.getProperty("os.arch").equals("aarch64") ? "aarch_64" : "x86_64";
      // The library finds its classes by its file's name.
      String name = "libnetty_tcnative_linux_" + processor;
      try (InputStream packed =
          Native.class.getResourceAsStream("/META-INF/native/" + name + ".so")) {
        if (packed == null || !System.getProperty("os.name").equals("Linux")) {
          return false;
        }
        Path file = Files.createTempFile(name, ".so");
        try {
          try (OutputStream out = Files.newOutputStream(file)) {
            out.write(packed.readAllBytes());
          }
          System.load(file.toString());
        } finally {
          Files.delete(file);
        }
        return Library.initialize();
      } catch (Exception | LinkageError e) {
        // Such as a full disk, or one whose files may not be run.
        return false;
      }
    }
  }
}
