package dev.mayfly.tables.commit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.row.Closures;
import java.io.IOException;
import java.io.Serializable;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads Iceberg's library in a worker, whose JARs lie beside this module's but are not on the class
 * path. Opening them would cost every worker 10 ms as it starts. This module's classes are loaded a
 * second time here, since only then can they see the library.
 */
final class LibraryLoader extends URLClassLoader {
  private static final ClassLoader OWN = LibraryLoader.class.getClassLoader();
  private static @Nullable LibraryLoader opened;

  private LibraryLoader(URL[] jars) {
    super("commit", jars, OWN);
  }

  /** Whether this copy of the module can use the library. */
  static boolean isLoaded() {
    return OWN.getResource("org/apache/iceberg/TableMetadata.class") != null;
  }

  /** What is done with a copy. */
  interface Use<T, R> {
    R of(T copy) throws Exception;
  }

  /**
   * Uses a copy of an object that is made of classes that can. No class of this module may be T.
   */
  @SuppressWarnings("unchecked") // The copy has the same supertypes outside this module.
  static <T, R> R run(T original, Use<T, R> use) throws Exception {
    T copy = (T) copy((Serializable) original);
    Thread thread = Thread.currentThread();
    ClassLoader before = thread.getContextClassLoader();
    // The library looks up some of its own classes by name.
    thread.setContextClassLoader(copy.getClass().getClassLoader());
    try {
      return use.of(copy);
    } finally {
      thread.setContextClassLoader(before);
    }
  }

  private static synchronized Object copy(Serializable original) throws Exception {
    if (opened == null) {
      opened = new LibraryLoader(jarsBesideThisOne());
    }
    return Objects.requireNonNull(
        Closures.deserialize(Closures.serialize(original, "The commit"), opened));
  }

  private static URL[] jarsBesideThisOne() throws IOException, URISyntaxException {
    Path own =
        Path.of(LibraryLoader.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    List<URL> jars = new ArrayList<>();
    try (DirectoryStream<Path> folder = Files.newDirectoryStream(own.resolveSibling(""), "*.jar")) {
      for (Path jar : folder) {
        jars.add(jar.toUri().toURL());
      }
    }
    if (jars.stream().noneMatch(jar -> jar.getPath().contains("/iceberg-core-"))) {
      throw new BadInputException(
          "This worker can't commit to a table, since iceberg-core is not beside " + own + ".");
    }
    return jars.toArray(URL[]::new);
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("dev.mayfly.tables.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> known = findLoadedClass(name);
    return known == null ? findClass(name) : known;
  }
}
