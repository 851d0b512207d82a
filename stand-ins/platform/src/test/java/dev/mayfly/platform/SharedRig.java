package dev.mayfly.platform;

import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.platform.profile.Profile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One platform and one host for all the tests of a class, made idle again after each. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(90)
abstract class SharedRig {
  Rig rig;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    rig = new Rig(folder);
    rig.startPlatform().startHost("host-1");
  }

  @AfterEach
  void reset() throws Exception {
    // An event that is killed here must not come back as a retry in a later test.
    rig.admin.setProfile(Profile.DEFAULT.with("retryDelays", List.of()));
    Rig.await(
        "an idle platform",
        () -> {
          rig.admin.inject(Injection.all(FaultKind.KILL));
          Meter meter = rig.admin.meter();
          return meter.running() == 0 && meter.queued() == 0;
        });
    rig.admin.setProfile(Profile.DEFAULT);
  }

  /** A server for a worker to connect to. */
  static ServerSocket listen() throws IOException {
    ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    server.setSoTimeout(30_000);
    return server;
  }

  @AfterAll
  void stop() {
    rig.close();
  }
}
