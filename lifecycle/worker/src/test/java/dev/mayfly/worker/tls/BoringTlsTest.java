package dev.mayfly.worker.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.http.Line;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.http.TlsClient;
import dev.mayfly.worker.training.TrainingKeys;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class BoringTlsTest {
  private static final String TLS13 = "TLSv1.3";

  private static TrainingKeys keys;

  private final List<AutoCloseable> opened = new ArrayList<>();
  private int port;

  private interface Service {
    void serve(SSLSocket socket) throws IOException;
  }

  @BeforeAll
  static void makeKeys() throws Exception {
    keys = new TrainingKeys("EC");
  }

  @AfterAll
  static void deleteKeys() throws IOException {
    keys.close();
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", TLS13})
  void carriesBytesBothWaysAtOnceHoweverTheyAreCut(String protocol) throws Exception {
    listen(keys, protocol, BoringTlsTest::echo);
    Random random = new Random(1);
    Line line = clientOf(keys).secure(dial(in -> inPieces(in, new Random(2))), "localhost", port);
    assertThat(line.in().getClass().getEnclosingClass()).isEqualTo(BoringLine.class);
    byte[] sent = new byte[3 << 20];
    random.nextBytes(sent);
    var writer =
        new FutureTask<>(
            () -> {
              for (int at = 0, part; at < sent.length; at += part) {
                part = Math.min(sent.length - at, 1 + random.nextInt(1 << random.nextInt(18)));
                line.out().write(sent, at, part);
              }
              return true;
            });
    Thread.ofPlatform().daemon().start(writer);
    byte[] back = new byte[sent.length];
    Random sizes = new Random(3);
    for (int at = 0; at < back.length; ) {
      int most = Math.min(back.length - at, 1 + sizes.nextInt(1 << sizes.nextInt(19)));
      int count = line.in().read(back, at, most);
      assertThat(count).isBetween(1, most);
      at += count;
    }
    assertThat(writer.get()).isTrue();
    assertThat(back).isEqualTo(sent);
  }

  @Test
  void goesOnAfterATimeoutAndNewKeysAndEndsWithTheServer() throws Exception {
    listen(
        keys,
        TLS13,
        socket -> {
          for (int i = 0; i < 2; i++) {
            int value = socket.getInputStream().read();
            // In TLS 1.3 this changes its keys, and asks the client to do the same.
            socket.startHandshake();
            socket.getOutputStream().write(value);
          }
        });
    Socket socket = dial(in -> in);
    Line line = clientOf(keys).secure(socket, "127.0.0.1", port);
    socket.setSoTimeout(20);
    assertThatThrownBy(line.in()::read).isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
    for (int value : new int[] {7, 200}) {
      line.out().write(value);
      assertThat(line.in().read()).isEqualTo(value);
    }
    assertThat(line.in().read()).isEqualTo(-1);
  }

  @Test
  void deliversNothingFromADamagedRecordOn() throws Exception {
    listen(keys, TLS13, socket -> socket.getOutputStream().write(new byte[200_000]));
    Line line = clientOf(keys).secure(dial(in -> flipping(in, 100_000)), "localhost", port);
    byte[] bytes = new byte[200_000];
    int[] delivered = {0};
    assertThatThrownBy(
            () -> {
              for (int count; (count = line.in().read(bytes)) >= 0; ) {
                delivered[0] += count;
              }
            })
        .isInstanceOf(SSLException.class);
    assertThat(delivered[0]).isBetween(1, 100_000);
    assertThat(bytes).containsOnly(0);
    assertThatThrownBy(line.in()::read).isInstanceOf(SSLException.class);
  }

  @Test
  void refusesUseAfterItsRelease() throws Exception {
    listen(keys, TLS13, BoringTlsTest::echo);
    Line line = clientOf(keys).secure(dial(in -> in), "localhost", port);
    line.release().run();
    line.release().run();
    assertThatThrownBy(line.in()::read).isInstanceOf(SocketException.class);
    assertThatThrownBy(() -> line.out().write(1)).isInstanceOf(SocketException.class);
  }

  @ParameterizedTest
  @CsvSource({"other.example,No subject alternative DNS name", "127.0.0.2,No subject alternative"})
  void refusesAnotherHostsCertificate(String host, String reason) throws Exception {
    listen(keys, TLS13, BoringTlsTest::echo);
    assertRefusedByBoth(clientOf(keys), host, reason);
  }

  @Test
  void refusesACertificateThatNobodyVouchesFor() throws Exception {
    try (TrainingKeys stranger = new TrainingKeys("RSA")) {
      listen(stranger, TLS13, BoringTlsTest::echo);
      assertRefusedByBoth(clientOf(keys), "localhost", "PKIX");
      Tls files = Tls.fromEnvironment(keys.environment());
      assertRefusedByBoth(BoringTls.LIBRARY.forCluster(files), "localhost", "PKIX");
    }
  }

  @ParameterizedTest
  @CsvSource({"EC,521", "Ed25519,255"})
  void reachesAServerWithARareKeyByTheSecondDial(String algorithm, int bits) throws Exception {
    try (TrainingKeys rare = new TrainingKeys(algorithm, bits)) {
      listen(rare, TLS13, BoringTlsTest::echo);
      TlsClient client = clientOf(rare);
      assertThatThrownBy(() -> client.secure(dial(in -> in), "localhost", port))
          .isInstanceOf(SSLException.class);
      Line line = client.secure(dial(in -> in), "localhost", port);
      line.out().write(5);
      assertThat(line.in().read()).isEqualTo(5);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesAHangUpForARefusalUnlessItHasReachedThatServer(boolean reached) throws Exception {
    listen(keys, TLS13, BoringTlsTest::echo);
    TlsClient client = clientOf(keys);
    if (reached) {
      client.secure(dial(in -> in), "localhost", port).release().run();
    }
    assertThatThrownBy(
            () -> client.secure(dial(_ -> InputStream.nullInputStream()), "localhost", port))
        .isInstanceOf(EOFException.class);
    Line line = client.secure(dial(in -> in), "localhost", port);
    assertThat(BoringLine.class.equals(line.in().getClass().getEnclosingClass()))
        .isEqualTo(reached);
  }

  @ParameterizedTest
  @CsvSource({
    "s3.example.com,S3.Example.com,true",
    "*.s3.example.com,bucket.s3.example.com,true",
    "*.s3.example.com,s3.example.com,false",
    "*.example.com,bucket.s3.example.com,false",
    "*.com,example.com,false",
    "*,localhost,false",
    "example.com,example.com.other.example,false"
  })
  void aStarStandsForOneLabel(String pattern, String host, boolean covered) {
    assertThat(HostNames.covers(pattern, host)).isEqualTo(covered);
  }

  private void assertRefusedByBoth(TlsClient client, String host, String reason) {
    assertThatThrownBy(() -> client.secure(dial(in -> in), host, port))
        .isInstanceOf(SSLException.class)
        .hasMessageContaining("CERTIFICATE_VERIFY_FAILED");
    assertThatThrownBy(() -> client.secure(dial(in -> in), host, port))
        .isInstanceOf(SSLException.class)
        .hasMessageContaining(reason);
  }

  private static TlsClient clientOf(TrainingKeys trusted) throws IOException {
    return BoringTls.LIBRARY.forServices(Tls.fromEnvironment(trusted.environment()));
  }

  private static void echo(SSLSocket socket) throws IOException {
    socket.getInputStream().transferTo(socket.getOutputStream());
  }

  private void listen(TrainingKeys own, String protocol, Service service) throws IOException {
    ServerSocket server =
        own.serverContext()
            .getServerSocketFactory()
            .createServerSocket(0, 4, InetAddress.getLoopbackAddress());
    opened.add(server);
    port = server.getLocalPort();
    Thread.ofPlatform().daemon().start(() -> serveNext(server, protocol, service));
  }

  private static void serveNext(ServerSocket server, String protocol, Service service) {
    try (var socket = (SSLSocket) server.accept()) {
      Thread.ofPlatform().daemon().start(() -> serveNext(server, protocol, service));
      socket.setEnabledProtocols(new String[] {protocol});
      service.serve(socket);
    } catch (IOException e) {
      // The client's side is the one that is judged.
    }
  }

  /** Always to the test's own server, whatever name the client is told. */
  private Socket dial(UnaryOperator<InputStream> wire) throws IOException {
    Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), port) {
          @Override
          public InputStream getInputStream() throws IOException {
            return wire.apply(super.getInputStream());
          }
        };
    opened.add(socket);
    return socket;
  }

  private static InputStream inPieces(InputStream wire, Random random) {
    return new FilterInputStream(wire) {
      @Override
      public int read(byte[] into, int at, int length) throws IOException {
        return in.read(into, at, Math.min(length, 1 + random.nextInt(1 << random.nextInt(17))));
      }
    };
  }

  private static InputStream flipping(InputStream wire, int place) {
    return new FilterInputStream(wire) {
      private int passed;

      @Override
      public int read(byte[] into, int at, int length) throws IOException {
        int count = in.read(into, at, length);
        if (passed <= place && place < passed + count) {
          into[at + place - passed] ^= 1;
        }
        passed += count;
        return count;
      }
    };
  }
}
