package dev.mayfly.system.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.system.fixture.Nightly;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.SchedulerPorts;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With TLS, the main job runs and no port speaks in the clear. */
class TlsTest {
  @TempDir Path folder;

  @Test
  void theMainJobRunsOverTlsThroughACutAndAFailover() throws Exception {
    Nightly nightly = new Nightly("in", 8, 30_000);
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3).tls(true))) {
      String leader = cluster.nodes().leader();
      SchedulerPorts ports = SchedulerPorts.of(cluster, leader);
      SSLContext trust =
          Tls.fromEnvironment(cluster.nodes().profile().environment()).clientContext();
      for (int port :
          List.of(
              ports.api(),
              ports.workers(),
              ports.raft(),
              cluster.nodes().url("platform").getPort(),
              cluster.nodes().url("storage-1").getPort())) {
        try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), port);
            SSLSocket secure = Tls.secure(trust, plain, "127.0.0.1", port)) {
          assertThat(secure.getSession().getProtocol()).startsWith("TLS");
        }
      }
      URI inTheClear = URI.create("http://127.0.0.1:" + ports.api() + "/v1/member");
      assertThatThrownBy(() -> TestCluster.send(HttpRequest.newBuilder(inTheClear)))
          .isInstanceOf(IOException.class);

      RunningJob job = cluster.submit(nightly);
      cluster.strike(Injection.any(FaultKind.CUT_RESET).lasting(Duration.ofMillis(300)));
      cluster.nodes().kill(leader);

      job.awaitExact(nightly);
    }
  }
}
