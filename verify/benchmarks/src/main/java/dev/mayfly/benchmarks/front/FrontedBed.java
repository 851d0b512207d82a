package dev.mayfly.benchmarks.front;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.pool.Table;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster that reaches its store through a front in this process, and so has the pool's input.
 */
public final class FrontedBed implements AutoCloseable {
  public final Front front;
  public final Testbed bed;

  private final CompletableFuture<Path> folder = new CompletableFuture<>();
  private final Set<String> frozenStores = ConcurrentHashMap.newKeySet();

  public FrontedBed(
      Options options, ClusterSpec.Builder spec, @Nullable S3Limits limits, Throttle throttle)
      throws IOException {
    this(options, spec, limits, 1, throttle);
  }

  /** With {@code limits}, requests other than for input have this share of each bucket's rates. */
  public FrontedBed(
      Options options,
      ClusterSpec.Builder spec,
      @Nullable S3Limits limits,
      double share,
      Throttle throttle)
      throws IOException {
    front =
        new Front(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Front.Setup.of(limits, share, throttle, options.usesTls()),
            new Front.Locator() {
              @Override
              public List<URI> nodes() throws IOException {
                return stores();
              }

              @Override
              public Tls tls() throws IOException {
                return Tls.fromEnvironment(Secrets.read(folder.join()));
              }
            });
    try {
      bed = Testbed.open(options, spec.storageFront(front.uri()), folder::complete);
    } catch (IOException | RuntimeException e) {
      front.close();
      throw e;
    }
  }

  /**
   * Makes a store node fall silent. As a load balancer would, the front sends it no more clients.
   */
  public void freezeStore(String name) throws IOException {
    bed.local().pause(name);
    frozenStores.add(name);
  }

  /** The counters of its front, which has first made these tables' pools. */
  public Fronts count(List<Table> tables) throws IOException {
    return Fronts.ask(List.of(front.uri()), bed.tls(), tables);
  }

  private List<URI> stores() throws IOException {
    LocalCluster cluster = LocalCluster.open(folder.join());
    return IntStream.rangeClosed(
            1, cluster.storageIsOneProcess() ? 1 : cluster.spec().storageNodes())
        .mapToObj(number -> "storage-" + number)
        .filter(name -> !frozenStores.contains(name))
        .map(cluster::url)
        .toList();
  }

  @Override
  public void close() throws IOException {
    try (front;
        bed) {
      for (String name : frozenStores) {
        bed.local().kill(name);
      }
    }
  }
}
