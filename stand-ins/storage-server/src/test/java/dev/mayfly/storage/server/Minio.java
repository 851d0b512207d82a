package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.S3Store;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.testports.TestPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** MinIO processes on loopback, with four erasure-coded disks between them. */
final class Minio {
  private static final int DISKS = 4;

  final List<URI> endpoints = new ArrayList<>();
  final Map<Integer, Process> processes = new HashMap<>();
  private final Path folder;

  Minio(Path folder) {
    this.folder = folder;
  }

  /** Starts one node or four, and returns a client of their bucket. */
  S3Store startAll(int nodes) throws IOException {
    Fixtures.require("minio");
    while (endpoints.size() < nodes) {
      endpoints.add(URI.create("http://127.0.0.1:" + TestPorts.reserve()));
    }
    for (int node = 0; node < nodes; node++) {
      start(node);
    }
    S3Store store =
        new S3Store(Fixtures.settings(endpoints.toArray(URI[]::new)).withKind(StoreKind.MINIO));
    store.ensureBucket();
    return store;
  }

  void start(int node) throws IOException {
    var minio =
        new ProcessBuilder(
            Fixtures.program("minio").orElseThrow().toString(),
            "server",
            "--certs-dir",
            folder.resolve("certs").toString(),
            "--address",
            endpoints.get(node).getAuthority());
    for (int i = 0; i < DISKS; i++) {
      minio.command().add((endpoints.size() == 1 ? "" : endpoints.get(i).toString()) + disk(i));
    }
    minio
        .environment()
        .putAll(
            Map.of(
                "MINIO_CI_CD",
                "1",
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off",
                "MINIO_ROOT_USER",
                Fixtures.KEYS.accessKey(),
                "MINIO_ROOT_PASSWORD",
                Fixtures.KEYS.secretKey()));
    processes.put(
        node,
        minio
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(node + ".log").toFile())
            .start());
  }

  /** Kills a node, and takes away the disk of the same number. */
  void killAndEmpty(int node) throws Exception {
    assertThat(processes.get(node).destroyForcibly().waitFor()).isEqualTo(137);
    Files.move(disk(node), folder.resolve("lost" + node));
  }

  void stopAll() throws InterruptedException {
    for (Process process : processes.values()) {
      process.destroyForcibly().waitFor();
    }
  }

  /** Writes the objects numbered from {@code from}, and checks all of those below {@code to}. */
  static void writeAndCheck(ObjectStore store, String prefix, int from, int to) throws IOException {
    for (int i = from; i < to; i++) {
      store.put(prefix + i, Fixtures.random(i * 50_000));
    }
    for (int i = 0; i < to; i++) {
      assertThat(store.get(prefix + i)).isEqualTo(Fixtures.random(i * 50_000));
    }
    assertThat(store.list(prefix)).hasSize(to);
  }

  private Path disk(int number) {
    return folder.resolve("disk" + number);
  }
}
