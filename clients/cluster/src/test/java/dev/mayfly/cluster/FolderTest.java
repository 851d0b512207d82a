package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.scheduler.api.UserList.Trust;
import dev.mayfly.storage.StoreKind;
import java.io.IOException;
import java.net.NetworkInterface;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What operators do to a cluster's folder. */
class FolderTest {
  @TempDir Path root;

  private NodeProcess nodeIn(String name) throws IOException {
    Path folder = root.resolve(name);
    Path pids = Files.createDirectories(folder.resolve(Nodes.PID_FOLDER));
    Path logs = Files.createDirectories(folder.resolve("logs"));
    return new NodeProcess("n", folder.resolve("n"), pids.resolve("n.pid"), logs.resolve("n.log"));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aProcessBelongsToItsFolderUnderAnyNameAndToNoCopy() throws IOException {
    NodeProcess original = nodeIn("original");
    var starting = original.spawn(List.of("sh", "-c", "echo ready; exec sleep 60"), Map.of());
    try {
      starting.await(starting::saidReady);
      NodeProcess copy = nodeIn("copy");
      Files.copy(original.pidFile(), copy.pidFile());
      Files.copy(original.log(), copy.log());

      assertThat(copy.running()).isEmpty();
      assertThat(LocalCluster.isShutDown(root.resolve("copy"))).isTrue();
      copy.stop();
      assertThat(original.running()).isPresent();
      assertThat(LocalCluster.isShutDown(root.resolve("original"))).isFalse();

      // Logs may be kept on another disk, and a copy then has the same link to it.
      Path disk = Files.move(root.resolve("original/logs"), root.resolve("disk"));
      Files.move(root.resolve("copy/logs"), root.resolve("unused"));
      Files.createSymbolicLink(root.resolve("original/logs"), disk);
      Files.createSymbolicLink(root.resolve("copy/logs"), disk);
      Files.copy(original.pidFile(), copy.pidFile());
      assertThat(copy.running()).isEmpty();
      assertThat(original.running()).isPresent();

      Files.createSymbolicLink(root.resolve("link"), root.resolve("original"));
      assertThat(nodeIn("link").running()).isPresent();
      Files.move(root.resolve("original"), root.resolve("moved"));
      assertThat(nodeIn("moved").running()).isPresent();
    } finally {
      starting.process().destroyForcibly();
    }
  }

  @Test
  void theFirstPortIsNoOptionThatALaterUpMustRepeat() {
    ClusterSpec first = ClusterSpec.builder().basePort(10_240).workers(3).build();

    assertThat(first.runsAs(ClusterSpec.builder().workers(3).build())).isTrue();
    assertThat(first.runsAs(ClusterSpec.builder().workers(4).build())).isFalse();
  }

  @Test
  void aUserIsAddedBesideACommentInAnotherEncoding() throws IOException {
    Path file = Files.writeString(root.resolve(Users.FILE), "# Zoë left\n", ISO_8859_1);
    Users.add(root, "ana", Trust.TRUSTED);
    assertThat(Files.readString(file, ISO_8859_1)).startsWith("# Zoë left\nana ");
  }

  @Test
  void aClusterThatHasLostItsSecretsIsNotMadeAnew() throws IOException {
    ClusterSpec spec = ClusterSpec.builder().build();
    Topology.of(new Ports(10_240), spec).write(root);
    Users.add(root, "ana", Trust.TRUSTED);
    Files.createDirectories(root.resolve("scheduler-1"));

    assertThatThrownBy(() -> LocalCluster.up(root, spec).close())
        .hasMessageContaining(Secrets.FILE + " is missing");
    assertThat(root.resolve(Users.FILE)).content().contains("ana");
  }

  @Test
  void aNewClusterInAnOldFolderKnowsNoLeavers() throws IOException {
    Files.writeString(root.resolve("users-seen"), "admin left\n");
    List<URI> urls = List.of(URI.create("http://127.0.0.1:1"));

    Secrets.generate(root, urls, Secrets.newStore(urls, StoreKind.BUNDLED), List.of());

    assertThat(root.resolve("users-seen")).doesNotExist();
  }

  @Test
  void minioGetsNoAddressOfTheNetworkWithoutTls() throws IOException {
    assumeTrue(NetworkInterface.networkInterfaces().count() > 1, "the machine has a network");
    ClusterSpec spec = ClusterSpec.builder().storageNodes(4).storageHost("192.0.2.1").build();

    assertThatThrownBy(() -> LocalCluster.up(root.resolve("new"), spec).close())
        .hasMessageContainingAll("in the clear on 192.0.2.1", "--tls", "MAYFLY_TRUSTED_NETWORK");
    assertThat(root.resolve("new")).doesNotExist();
  }
}
