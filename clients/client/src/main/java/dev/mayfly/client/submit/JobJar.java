package dev.mayfly.client.submit;

import dev.mayfly.api.dataflow.TableJob;
import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.jar.JarFile;
import java.util.zip.ZipException;

/**
 * A job's JAR. Its classes see the JDK and Mayfly, as on a worker, and none of this program's other
 * libraries. Use it from one thread.
 */
final class JobJar implements AutoCloseable {
  /** A worker has 512 MB of disk, for this and its payloads. */
  private static final int MAX_BYTES = 250 << 20;

  private static final String ENGINE = "dev.mayfly.";

  /** Mayfly's packages that a stage's code can hold and that every worker has. */
  private static final List<String> WORKER_PACKAGES =
      List.of(ENGINE + "api.", ENGINE + "formats.", ENGINE + "operators.", ENGINE + "tables.");

  private final Path path;
  private final JarFile entries;
  private final URLClassLoader loader;
  private final Set<Class<?>> checked = new HashSet<>();

  JobJar(Path path) throws IOException {
    if (!Files.isRegularFile(path)) {
      throw new BadInputException("there is no JAR at " + path);
    }
    if (Files.size(path) > MAX_BYTES) {
      throw new BadInputException(
          "%s has %d MiB, and a job's JAR may have %d"
              .formatted(path, Files.size(path) >> 20, MAX_BYTES >> 20));
    }
    this.path = path;
    try {
      this.entries = new JarFile(path.toFile());
    } catch (ZipException e) {
      throw new BadInputException(path + " is not a JAR: " + e.getMessage(), e);
    }
    this.loader = new URLClassLoader(new URL[] {path.toUri().toURL()}, new EngineClasses());
  }

  byte[] bytes() throws IOException {
    return Files.readAllBytes(path);
  }

  /** Plans an instance of a job's class. */
  interface Planning<T> {
    T plan(Object job) throws IOException;
  }

  /** Whether a class is a {@link TableJob}. If it can't be loaded, planning it will say why. */
  boolean usesTables(String className) {
    try {
      return TableJob.class.isAssignableFrom(loader.loadClass(className));
    } catch (ClassNotFoundException | LinkageError e) {
      return false;
    }
  }

  /** Plans one of its classes. Its libraries find their resources as they do on a worker. */
  <T> T plan(String className, Planning<T> planning) throws IOException {
    Thread thread = Thread.currentThread();
    ClassLoader own = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      return planning.plan(instantiate(className));
    } finally {
      thread.setContextClassLoader(own);
    }
  }

  private Object instantiate(String className) {
    try {
      return Class.forName(className, true, loader).getConstructor().newInstance();
    } catch (ClassNotFoundException e) {
      throw new BadInputException(path + " has no class " + className + suggestion(className), e);
    } catch (InvocationTargetException | ExceptionInInitializerError e) {
      throw new BadInputException(className + " could not be created: " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new BadInputException(
          className + " must be a public class with a public constructor without arguments", e);
    } catch (LinkageError e) {
      throw new BadInputException(className + " in " + path + " cannot be loaded: " + e, e);
    }
  }

  /**
   * Checks that a worker will find a class. If the class holds job code, so will it the classes
   * that the code names, which this JVM has had no reason to load.
   */
  void requireShipped(Class<?> type) {
    if (!checked.add(type) || type.isArray() || type.isPrimitive()) {
      return;
    }
    String resource = type.getName().replace('.', '/');
    if (!isShipped(resource)) {
      throw new BadInputException("the job uses " + type.getName() + ", which is not in " + path);
    }
    if (loader.equals(type.getClassLoader()) && holdsJobCode(type)) {
      for (PoolEntry entry : ClassFile.of().parse(classFile(resource)).constantPool()) {
        if (entry instanceof ClassEntry named
            && !named.asInternalName().startsWith("[")
            && !isShipped(named.asInternalName())) {
          throw new BadInputException(
              "%s uses %s, which is not in %s"
                  .formatted(type.getName(), named.asInternalName().replace('/', '.'), path));
        }
      }
    }
  }

  /** Whether any class given to {@link #requireShipped} is one that workers do not have. */
  boolean isNeeded() {
    return checked.stream().anyMatch(type -> !isOnWorkers(type));
  }

  private boolean isOnWorkers(Class<?> type) {
    ClassLoader from = type.getClassLoader();
    String within = type.getPackageName() + ".";
    return from == null
        || from.equals(ClassLoader.getPlatformClassLoader())
        || (!from.equals(loader) && WORKER_PACKAGES.stream().anyMatch(within::startsWith));
  }

  @Override
  public void close() throws IOException {
    try (entries) {
      loader.close();
    }
  }

  /** Libraries are left alone, since they often name optional classes that they never load. */
  private static boolean holdsJobCode(Class<?> type) {
    return Arrays.stream(type.getInterfaces()).anyMatch(face -> face.getName().startsWith(ENGINE))
        || Arrays.stream(type.getDeclaredMethods())
            .anyMatch(method -> method.getName().equals("$deserializeLambda$"));
  }

  private boolean isShipped(String internalName) {
    String resource = internalName + ".class";
    ClassLoader others =
        internalName.replace('/', '.').startsWith(ENGINE)
            ? JobJar.class.getClassLoader()
            : ClassLoader.getPlatformClassLoader();
    return entries.getEntry(resource) != null || others.getResource(resource) != null;
  }

  private byte[] classFile(String internalName) {
    try (InputStream in = entries.getInputStream(entries.getEntry(internalName + ".class"))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String suggestion(String className) {
    String file = "/" + className.substring(className.lastIndexOf('.') + 1) + ".class";
    return entries.stream()
        .map(entry -> entry.getName())
        .filter(name -> name.endsWith(file))
        .map(name -> "; did you mean " + name.replaceFirst("\\.class$", "?").replace('/', '.'))
        .findFirst()
        .orElse("");
  }

  private static final class EngineClasses extends ClassLoader {
    EngineClasses() {
      super(ClassLoader.getPlatformClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      if (!name.startsWith(ENGINE)) {
        throw new ClassNotFoundException(name);
      }
      return JobJar.class.getClassLoader().loadClass(name);
    }
  }
}
