package dev.mayfly.cluster;

import dev.mayfly.client.PrivateFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster's nodes and where they listen, as its folder records them.
 *
 * @param oneMinio whether a single process serves the folders of all the storage nodes
 */
record Topology(int format, Ports ports, boolean oneMinio, ClusterSpec spec) {
  static final String FILE = "cluster.json";
  private static final int FORMAT = 1;
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  /**
   * One process.
   *
   * @param number from 1 within its role
   * @param ports those that it listens on, the one with its URL first
   */
  record Node(String name, Role role, int number, String host, List<Integer> ports) {}

  static Topology of(Ports ports, ClusterSpec spec) {
    boolean oneMinio =
        spec.storageNodes() > 1 && spec.storageHost() == null && Minio.refusesLoopbackPeers();
    return new Topology(FORMAT, ports, oneMinio, spec);
  }

  /** The same nodes in the same places, with other options. */
  Topology with(ClusterSpec other) {
    return new Topology(FORMAT, ports, oneMinio, other);
  }

  static Optional<Topology> read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      Topology topology = JSON.readValue(file, Topology.class);
      if (topology.format != FORMAT) {
        throw new IOException(file + " has format " + topology.format + ", not " + FORMAT);
      }
      return Optional.of(topology);
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  void write(Path folder) throws IOException {
    PrivateFiles.write(
        folder.resolve(FILE), JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }

  List<Node> nodes() {
    List<Node> nodes = new ArrayList<>();
    for (Role role :
        List.of(Role.SCHEDULER, Role.PLATFORM, Role.HOST, Role.STORAGE, Role.GATEWAY)) {
      nodes.addAll(nodes(role));
    }
    return nodes;
  }

  List<Node> nodes(Role role) {
    int count =
        switch (role) {
          case SCHEDULER -> spec.schedulers();
          case PLATFORM -> 1;
          case GATEWAY -> spec.gateways();
          case HOST -> spec.hosts();
          case STORAGE -> oneMinio ? 1 : spec.storageNodes();
        };
    return IntStream.rangeClosed(1, count).mapToObj(number -> node(role, number)).toList();
  }

  Node node(String name) {
    List<String> names = nodes().stream().map(Node::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException(
          "there is no node '" + name + "'; the nodes are " + String.join(", ", names));
    }
    return nodes().get(names.indexOf(name));
  }

  boolean runsMinio(Node node) {
    return node.role() == Role.STORAGE && spec.storageNodes() > 1;
  }

  URI url(Node node) {
    return URI.create(
        (spec.tls() ? "https://" : "http://") + node.host() + ":" + node.ports().getFirst());
  }

  List<URI> urls(Role role) {
    return nodes(role).stream().map(this::url).toList();
  }

  private Node node(Role role, int number) {
    List<Integer> listening =
        switch (role) {
          case SCHEDULER -> List.of(ports.api(number), ports.workers(number), ports.raft(number));
          case PLATFORM -> List.of(ports.platform());
          case HOST -> List.of();
          case GATEWAY -> List.of(ports.gateway(number));
          case STORAGE -> List.of(ports.storage(number));
        };
    String host =
        role == Role.STORAGE && spec.storageHost() != null ? spec.storageHost() : Ports.LOOPBACK;
    return new Node(
        role + (role == Role.PLATFORM ? "" : "-" + number), role, number, host, listening);
  }
}
