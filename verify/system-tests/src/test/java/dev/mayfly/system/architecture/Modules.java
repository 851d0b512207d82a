package dev.mayfly.system.architecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.mayfly.cluster.Installation;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The product's compiled classes, by Maven module. */
final class Modules {
  /** Each module of the product, with the others that its code may name. */
  static final Map<String, Set<String>> MAY_USE =
      Map.ofEntries(
          module("api"),
          module("protocol"),
          module("storage"),
          module("replication", "storage"),
          module("scheduler-api"),
          module("http", "storage"),
          module("storage-server", "storage", "http"),
          module("platform", "storage", "http", "scheduler-api"),
          module("manifest", "storage", "protocol"),
          module("formats", "api"),
          module("operators", "api", "formats"),
          module("sql", "api", "formats", "operators"),
          module("tables", "api", "formats", "operators"),
          module("worker", "api", "protocol", "storage", "formats", "operators", "tables"),
          module("scheduler-core", "protocol", "scheduler-api"),
          module(
              "scheduler",
              "scheduler-core",
              "scheduler-api",
              "protocol",
              "replication",
              "manifest",
              "storage",
              "http"),
          module(
              "client",
              "api",
              "formats",
              "operators",
              "protocol",
              "scheduler-api",
              "manifest",
              "storage"),
          module(
              "catalogs",
              "api",
              "client",
              "sql",
              "tables",
              "formats",
              "operators",
              "protocol",
              "scheduler-api",
              "storage"),
          module(
              "statements",
              "api",
              "catalogs",
              "client",
              "sql",
              "tables",
              "formats",
              "operators",
              "protocol",
              "scheduler-api",
              "manifest"),
          module(
              "gateway",
              "api",
              "catalogs",
              "tables",
              "client",
              "statements",
              "sql",
              "formats",
              "operators",
              "protocol",
              "scheduler-api",
              "manifest",
              "storage",
              "http"),
          module("cluster", "client", "protocol", "scheduler-api", "storage", "http"),
          module(
              "cli",
              "api",
              "client",
              "cluster",
              "statements",
              "sql",
              "formats",
              "operators",
              "protocol",
              "scheduler-api",
              "manifest",
              "storage",
              "http"),
          module("testkit", "api", "client", "worker", "operators", "protocol", "storage"),
          module("examples", "api"));

  private static final Map<String, JavaClasses> CLASSES = new ConcurrentHashMap<>();

  private Modules() {}

  static JavaClasses classesOf(String module) {
    return CLASSES.computeIfAbsent(
        module,
        _ ->
            new ClassFileImporter()
                .importPath(Installation.find().folder(module).resolve("classes")));
  }

  private static Map.Entry<String, Set<String>> module(String name, String... mayUse) {
    return Map.entry(name, Set.of(mayUse));
  }
}
