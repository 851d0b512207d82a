package dev.mayfly.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.TreeMap;

/** A worker for tests. Its payload is a JSON string that holds a command and a number. */
public final class FakeFunction {
  private static final String RUNTIME =
      "http://" + System.getenv("AWS_LAMBDA_RUNTIME_API") + "/2018-06-01/runtime/invocation/";
  private static int tokens;

  private FakeFunction() {}

  public static void main(String[] arguments) throws Exception {
    while (true) {
      HttpURLConnection next = open("next");
      String[] words =
          new String(next.getInputStream().readAllBytes(), UTF_8).replace("\"", "").split(" ", -1);
      String id = next.getHeaderField("Lambda-Runtime-Aws-Request-Id");
      if (words[0].equals("fail")) {
        post(id + "/error", "{\"errorType\":\"Asked\"}");
      } else if (words[0].equals("linger")) {
        post(id + "/response", run("pid", 0));
        obey(Integer.parseInt(words[1]));
      } else {
        post(id + "/response", run(words[0], words.length > 1 ? Integer.parseInt(words[1]) : 0));
      }
    }
  }

  private static String run(String command, int number) throws Exception {
    return switch (command) {
      case "pid" -> String.valueOf(ProcessHandle.current().pid());
      case "env" -> new TreeMap<>(System.getenv()).toString();
      case "note" -> note(Path.of("note"));
      case "shared" -> note(Path.of(System.getenv("TMPDIR")).resolveSibling("note"));
      case "tmp" -> note(Path.of("/tmp/mayfly-test-note-" + number));
      case "filltmp" -> {
        Files.write(Path.of("/tmp/mayfly-test-big"), new byte[number << 20]);
        yield work(60_000);
      }
      case "spawn" -> spawn();
      case "forge" -> String.valueOf(post("someone-else/response", "forged"));
      case "big" -> "x".repeat(number);
      case "work" -> work(number);
      case "burn" -> burn(Duration.ofMillis(number));
      case "obey" -> obey(number);
      case "dial" -> hang();
      case "fetch" -> {
        System.out.println("mayfly attempt-start job 0 7 " + ++tokens);
        yield hang();
      }
      case "fill" -> {
        Files.write(Path.of(System.getenv("TMPDIR"), "big"), new byte[number << 20]);
        yield work(60_000);
      }
      case "talk" -> talk(number, Integer.MAX_VALUE);
      case "redial" -> talk(number, 3);
      case "download" -> download(number);
      case "hog" -> {
        byte[] memory = new byte[number << 20];
        Arrays.fill(memory, (byte) 1);
        yield work(60_000) + memory[0];
      }
      case "exit" -> {
        System.out.println("last words");
        Runtime.getRuntime().halt(number);
        yield "";
      }
      default -> command;
    };
  }

  /** Adds a letter to a file, and returns all that the file holds. */
  private static String note(Path file) throws IOException {
    return Files.readString(
        Files.writeString(file, "x", StandardOpenOption.CREATE, StandardOpenOption.APPEND));
  }

  /** Returns the id of a program that it has left running. */
  private static String spawn() throws IOException {
    return String.valueOf(new ProcessBuilder("sleep", "120").start().pid());
  }

  /** Computes for so much of a core's time, and returns how many milliseconds that took. */
  private static String burn(Duration time) {
    long start = System.nanoTime();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long end = threads.getCurrentThreadCpuTime() + time.toNanos();
    while (threads.getCurrentThreadCpuTime() < end) {
      Thread.onSpinWait();
    }
    return String.valueOf((System.nanoTime() - start) / 1_000_000);
  }

  private static String work(int millis) throws InterruptedException {
    return finish(startAttempt(), millis);
  }

  /** Starts an attempt, and waits until the test's server says for how many steps to work. */
  private static String obey(int port) throws IOException, InterruptedException {
    int token = startAttempt();
    try (Socket test = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return finish(token, 10 * test.getInputStream().read());
    }
  }

  /** Works in steps of 10 ms, and returns how many milliseconds they really took. */
  private static String finish(int token, int millis) throws InterruptedException {
    long start = System.nanoTime();
    for (int done = 0; done < millis; done += 10) {
      Thread.sleep(10);
    }
    System.out.println("mayfly attempt-end " + token + " done");
    return String.valueOf((System.nanoTime() - start) / 1_000_000);
  }

  private static String hang() throws InterruptedException {
    Thread.sleep(Long.MAX_VALUE);
    return "";
  }

  /** Pings an echo server, redialling after errors, until it answers 0. Returns the failures. */
  private static String talk(int port, int mostFailures) throws InterruptedException {
    int failures = 0;
    while (failures < mostFailures) {
      try (Socket socket = dial("MAYFLY_DIAL_PROXY", port)) {
        startAttempt();
        while (true) {
          socket.getOutputStream().write(1);
          if (socket.getInputStream().read() == 0) {
            return String.valueOf(failures);
          }
          Thread.sleep(10);
        }
      } catch (IOException e) {
        failures++;
        Thread.sleep(20);
      }
    }
    return String.valueOf(failures);
  }

  private static String download(int port) throws IOException {
    long start = System.nanoTime();
    try (Socket socket = dial("MAYFLY_STORAGE_PROXY", port)) {
      long bytes = socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      return bytes + " " + (System.nanoTime() - start) / 1_000_000;
    }
  }

  private static int startAttempt() {
    int token = ++tokens;
    System.out.println("mayfly attempt-start job 0 7 " + token);
    System.out.println("mayfly attempt-running " + token);
    return token;
  }

  private static Socket dial(String variable, int port) throws IOException {
    URI proxy = URI.create("socks://" + System.getenv(variable));
    Socket socket =
        new Socket(
            new Proxy(Proxy.Type.SOCKS, new InetSocketAddress(proxy.getHost(), proxy.getPort())));
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    return socket;
  }

  private static int post(String path, String body) throws IOException {
    HttpURLConnection connection = open(path);
    connection.setDoOutput(true);
    connection.getOutputStream().write(body.getBytes(UTF_8));
    int status = connection.getResponseCode();
    if (status == 202) {
      connection.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    return status;
  }

  private static HttpURLConnection open(String path) throws IOException {
    return (HttpURLConnection) URI.create(RUNTIME + path).toURL().openConnection();
  }
}
