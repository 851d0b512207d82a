package dev.mayfly.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.Profile;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A put never acknowledges a file that an earlier put's delete could still remove. */
class PutTest {
  private static final String DOUBTS = "_mayfly/puts/deleting/";

  @TempDir Path folder;

  @Test
  void aFileComesBackOnlyWhenNoTryOfItsDeletionCanArrive() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder);
        HttpProxy storage = new HttpProxy()) {
      Path profile = profileThrough(storage, cluster);
      Path local = Files.createDirectory(folder.resolve("local"));

      for (String name : List.of("a.csv", "b.csv", "a.csv")) {
        putOnly(name, local, profile).assertSucceeded();
      }
      assertThat(cluster.keys(DOUBTS)).isEmpty();

      CountDownLatch delivered = new CountDownLatch(1);
      Future<String> held = storage.once("POST .*delete=.*", HttpProxy.holdUntil(delivered));
      putOnly("b.csv", local, profile).assertSucceeded();
      assertThat(held).isDone();
      putOnly("a.csv", local, profile).assertFailedWith("in/a.csv", "could still remove");
      putOnly("c.csv", local, profile).assertSucceeded();
      delivered.countDown();
      assertThat(cluster.keys("in/")).containsExactly("in/c.csv");

      String doubt = cluster.keys(DOUBTS).getFirst();
      cluster.store().put(DOUBTS + "1000-long-ago", cluster.store().get(doubt));
      cluster.store().delete(List.of(doubt));
      putOnly("a.csv", local, profile).assertSucceeded();
      assertThat(cluster.keys(DOUBTS)).isEmpty();
    }
  }

  private Path profileThrough(HttpProxy storage, TestCluster cluster) throws Exception {
    Profile direct = cluster.nodes().profile();
    Map<String, String> proxied = new HashMap<>(direct.environment());
    proxied.put(
        "MAYFLY_STORAGE_ENDPOINTS", "" + storage.forwardTo(cluster.nodes().url("storage-1")));
    Path profile = folder.resolve("profile");
    new Profile(direct.schedulers(), direct.token(), proxied).export(profile);
    return profile;
  }

  private static Command putOnly(String name, Path local, Path profile) throws Exception {
    Path file = Files.writeString(local.resolve(name), "n\n1\n");
    Command put = Command.run(profile, "put", local, "in");
    Files.delete(file);
    return put;
  }
}
