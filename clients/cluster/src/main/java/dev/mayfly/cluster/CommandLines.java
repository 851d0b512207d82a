package dev.mayfly.cluster;

import dev.mayfly.cluster.Topology.Node;
import dev.mayfly.protocol.Release;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How each node of a local cluster is run. */
record CommandLines(Installation installation, Path folder, Topology topology) {
  /** The variable by which a running node shows the release and installation that started it. */
  static final String PROGRAM = "MAYFLY_STARTED_BY";

  /** It begins as {@link Release#parse} expects. */
  String program() {
    return Release.CURRENT + " " + installation.home().toUri().toASCIIString();
  }

  List<String> command(Node node) throws IOException {
    if (topology.runsMinio(node)) {
      return minio(node);
    }
    ClusterSpec spec = topology.spec();
    List<String> command =
        installation.command(node.role(), spec.javaOptions().getOrDefault(node.role(), List.of()));
    Map<String, String> options = ownOptions(node);
    options.putAll(spec.optionsOf(node.role()));
    options.forEach(
        (name, value) ->
            command.add(
                "--" + name + (value.isEmpty() ? "" : "=" + value.replace("{name}", node.name()))));
    if (node.role() == Role.SCHEDULER) {
      topology.nodes(Role.SCHEDULER).forEach(member -> command.add("--member=" + member(member)));
    }
    if (node.role() == Role.HOST && spec.worker() == null) {
      command.addAll(installation.workerArguments());
    } else if (node.role() == Role.HOST) {
      command.add("--");
      command.addAll(spec.worker());
    }
    return command;
  }

  Map<String, String> environment(Node node) throws IOException {
    Map<String, String> secrets = new HashMap<>(Secrets.read(folder));
    if (topology.runsMinio(node)) {
      return Minio.environment(Credentials.fromEnvironment(secrets, StorageSettings.PREFIX));
    }
    secrets.keySet().removeIf(variable -> !node.role().needs(variable));
    secrets.put(PROGRAM, program());
    return secrets;
  }

  private Map<String, String> ownOptions(Node node) {
    String platform = topology.urls(Role.PLATFORM).getFirst().toString();
    Map<String, String> options = new LinkedHashMap<>();
    if (node.role() != Role.GATEWAY) {
      options.put("dir", folder.resolve(node.name()).toString());
    }
    options.putAll(
        switch (node.role()) {
          case STORAGE, PLATFORM -> Map.of("port", node.ports().getFirst().toString());
          case HOST -> Map.of("name", node.name(), "platform", platform);
          case GATEWAY ->
              Map.of(
                  "port", node.ports().getFirst().toString(), "schedulers", urlsOf(Role.SCHEDULER));
          case SCHEDULER ->
              Map.of(
                  "id", node.name(),
                  "platform", platform,
                  "users", folder.resolve(Users.FILE).toString());
        });
    if (node.role() == Role.SCHEDULER && topology.spec().gateways() > 0) {
      options.put("gateways", urlsOf(Role.GATEWAY));
    }
    return options;
  }

  private String urlsOf(Role role) {
    return topology.urls(role).stream().map(URI::toString).collect(Collectors.joining(","));
  }

  private String member(Node scheduler) {
    Ports ports = topology.ports();
    int n = scheduler.number();
    return scheduler.name()
        + "="
        + String.join(
            ":", Ports.LOOPBACK, "" + ports.raft(n), "" + ports.workers(n), "" + ports.api(n));
  }

  /** The folders that a node's MinIO process serves. */
  List<Path> minioDisks(Node node) {
    Path own = folder.resolve(node.name());
    return topology.oneMinio()
        ? IntStream.rangeClosed(1, topology.spec().storageNodes())
            .mapToObj(drive -> own.resolve("drive-" + drive))
            .toList()
        : List.of(own);
  }

  private List<String> minio(Node node) throws IOException {
    List<String> command = new ArrayList<>();
    command.addAll(List.of(Minio.require(installation).toString(), "server", "--quiet"));
    command.addAll(List.of("--address", topology.url(node).getAuthority()));
    command.addAll(List.of("--certs-dir", folder.resolve(Certificates.FOLDER).toString()));
    for (int drive = 1; drive <= topology.spec().storageNodes(); drive++) {
      if (topology.oneMinio()) {
        command.add(minioDisks(node).get(drive - 1).toString());
      } else {
        Node peer = topology.nodes(Role.STORAGE).get(drive - 1);
        // Every node must spell the list alike, and only an existing folder's URI ends in a slash.
        command.add(topology.url(peer) + folder.toUri().getRawPath() + peer.name());
      }
    }
    return command;
  }
}
