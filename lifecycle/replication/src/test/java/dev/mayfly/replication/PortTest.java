package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Timeout(90)
@Isolated("A process that is being started keeps the listeners of other tests open for a moment")
class PortTest {
  @TempDir Path root;

  @Test
  void aBusyPortIsOneLine() throws IOException {
    try (Members members = new Members(root, "a")) {
      members.start("a");
      assertThatThrownBy(() -> members.start("a"))
          .isInstanceOf(IOException.class)
          .hasMessageStartingWith(
              "the log cannot listen on " + members.addresses.getFirst().address())
          .hasMessageNotContaining("\n");
    }
  }

  @Test
  void aMemberWithAnotherSecretIsToldSoAndGetsNothing() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      String follower = members.followers().getFirst();
      members.stop(follower);
      members.secret = "another";
      Members.Node stranger = members.start(follower);
      members.commit(10);
      Members.await(
          "a refusal", () -> stranger.log().status().gatedBecause().contains("secrets differ"));
      assertThat(stranger.ledger().entries()).isEmpty();
    }
  }

  @Test
  void aMemberFromBeforeLevelsIsToldWhatToDo() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.start("a");
      Member a = members.addresses.getFirst();
      try (Socket socket = new Socket(a.host(), a.port())) {
        Wire earlier = new Wire(socket);
        // The greeting of 0.4.0: its version, and a nonce.
        earlier.send(1, new byte[32]);
        assertThatThrownBy(() -> earlier.receive(1024))
            .hasMessageContaining("start all on one release");
      }
    }
  }

  @Test
  void membersTalkOverTlsAndCheckHostNames() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.tls = selfSigned("ip:127.0.0.1");
      members.startAll();
      members.commit(10, 100_000);
      members.awaitAgreement();
      members.stopAll();

      members.addresses.replaceAll(member -> new Member(member.name(), "localhost", member.port()));
      members.start("a");
      ReplicatedLog log = members.start("b").log();
      Members.await("a refusal", () -> log.status().gatedBecause().contains("matching localhost"));
    }
  }

  private LogTls selfSigned(String names) throws Exception {
    Path file = root.resolve("keys.p12");
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    command.addAll(
        List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=test", "-ext", "san=" + names));
    command.addAll(List.of("-storepass", "password", "-keystore", file.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), "password".toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, "password".toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    return new LogTls(keys.getKeyManagers()[0], trust.getTrustManagers()[0]);
  }

  @Test
  void silentStrangersDoNotFillThePort() throws Exception {
    List<Socket> strangers = new ArrayList<>();
    try (Members members = new Members(root, "a", "b", "c");
        Socket socket = new Socket()) {
      members.start("a");
      Member a = members.addresses.getFirst();
      Handshake b = new Handshake(members.settings("b"));
      for (int i = 0; i < 140; i++) {
        strangers.add(new Socket(a.host(), a.port()));
        // A full backlog would delay the next by a second, and the first would time out.
        Thread.sleep(3);
      }
      assertThat(b.dial(socket, a, members.addresses)).isNotNull();
    } finally {
      strangers.forEach(Wire::close);
    }
  }
}
