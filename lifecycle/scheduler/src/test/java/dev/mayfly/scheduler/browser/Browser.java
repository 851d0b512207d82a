package dev.mayfly.scheduler.browser;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** One tab of headless Chromium, driven through its DevTools protocol. */
public final class Browser implements AutoCloseable, WebSocket.Listener {
  private static final String HOST = "127.0.0.1";
  private static final JsonMapper JSON = JsonMapper.shared();

  /** Uncaught exceptions, and what the page's security policy blocked. */
  public final List<String> errors = new CopyOnWriteArrayList<>();

  private final Process process;
  private final HttpClient http = HttpClient.newHttpClient();
  private final Map<Integer, CompletableFuture<JsonNode>> replies = new ConcurrentHashMap<>();
  private final Set<String> events = ConcurrentHashMap.newKeySet();
  private final StringBuilder partial = new StringBuilder();
  private WebSocket socket;
  private String session;
  private Duration patience = Duration.ofSeconds(30);

  static Optional<Path> find() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(folder -> Path.of(folder, "chromium"))
        .filter(Files::isExecutable)
        .findFirst();
  }

  Browser(Path program, Path profile) throws IOException {
    List<String> command = new ArrayList<>(List.of(program.toString()));
    command.addAll(List.of("--headless", "--disable-gpu", "--disable-quic", "--no-first-run"));
    command.addAll(List.of("--disable-background-networking", "--disable-component-update"));
    command.addAll(List.of("--disable-sync", "--no-proxy-server", "--remote-debugging-port=0"));
    command.add("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE " + HOST);
    command.addAll(List.of("--window-size=1280,1100", "--user-data-dir=" + profile));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  void connect(Path profile) throws Exception {
    Path portFile = profile.resolve("DevToolsActivePort");
    eventually(
        "Chromium", () -> Files.exists(portFile) && Files.readAllLines(portFile).size() == 2);
    URI address = URI.create("ws://" + HOST + ":" + String.join("", Files.readAllLines(portFile)));
    socket = http.newWebSocketBuilder().buildAsync(address, this).join();
    JsonNode tab = call("Target.createTarget", Map.of("url", "about:blank")).get("targetId");
    session =
        call("Target.attachToTarget", Map.of("targetId", tab, "flatten", true))
            .get("sessionId")
            .asString();
    call("Runtime.enable", Map.of());
    call("Log.enable", Map.of());
  }

  public JsonNode call(String method, Map<String, ?> parameters) throws Exception {
    int id = replies.size();
    CompletableFuture<JsonNode> reply = new CompletableFuture<>();
    replies.put(id, reply);
    ObjectNode request = JSON.valueToTree(Map.of("params", parameters));
    request.put("id", id).put("method", method);
    if (session != null) {
      request.put("sessionId", session);
    }
    socket.sendText(request.toString(), true).join();
    JsonNode answer = reply.get(patience.toSeconds(), TimeUnit.SECONDS);
    assertThat(answer.has("result")).as(answer.toString()).isTrue();
    return answer.get("result");
  }

  @Override
  public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
    partial.append(text);
    if (last) {
      JsonNode message = JSON.readTree(partial.toString());
      partial.setLength(0);
      if (message.has("id")) {
        replies.get(message.get("id").asInt()).complete(message);
      } else if (message.get("method").asString().equals("Runtime.exceptionThrown")
          || message.at("/params/entry/source").asString().equals("security")) {
        errors.add(message.toString());
      } else {
        events.add(message.get("method").asString());
      }
    }
    from.request(1);
    return null;
  }

  /** For a page that waits for real workers. */
  public void waitUpTo(Duration longer) {
    patience = longer;
  }

  public void open(String url) throws Exception {
    call("Page.navigate", Map.of("url", url));
  }

  /** Fails unless the page asks the user whether to leave. */
  public void reloadDespiteItsQuestion() throws Exception {
    call("Page.enable", Map.of());
    events.clear();
    evaluate("setTimeout(() => location.reload())");
    eventually("the question", () -> events.contains("Page.javascriptDialogOpening"));
    call("Page.handleJavaScriptDialog", Map.of("accept", true));
    eventually("the reload", () -> events.contains("Page.loadEventFired"));
  }

  public JsonNode evaluate(String script) throws Exception {
    JsonNode result =
        call(
            "Runtime.evaluate",
            Map.of("expression", script, "returnByValue", true, "awaitPromise", true));
    assertThat(result.has("exceptionDetails")).as(result.toString()).isFalse();
    return result.at("/result/value");
  }

  public String text() throws Exception {
    return evaluate("document.body?.innerText ?? ''").asString();
  }

  public void awaitText(String text) throws Exception {
    try {
      eventually("the page to show " + text, () -> text().contains(text));
    } catch (AssertionError e) {
      throw new AssertionError("'" + text + "' is not in:\n" + text() + "\n" + errors, e);
    }
  }

  /** Sends a mouse event at a point given in fractions of an element's width and height. */
  public void mouse(String type, String selector, double x, double y) throws Exception {
    Map<String, Object> event = new HashMap<>(point(selector, x, y));
    event.putAll(
        Map.of(
            "type", type, "button", type.equals("mouseMoved") ? "none" : "left", "clickCount", 1));
    call("Input.dispatchMouseEvent", event);
  }

  public void click(String selector) throws Exception {
    mouse("mousePressed", selector, 0.5, 0.5);
    mouse("mouseReleased", selector, 0.5, 0.5);
  }

  /** Touches the same kind of point with a finger. */
  public void tap(String selector, double x, double y) throws Exception {
    call(
        "Input.dispatchTouchEvent",
        Map.of("type", "touchStart", "touchPoints", List.of(point(selector, x, y))));
    call("Input.dispatchTouchEvent", Map.of("type", "touchEnd", "touchPoints", List.of()));
  }

  private Map<String, Double> point(String selector, double x, double y) throws Exception {
    JsonNode box =
        evaluate("document.querySelector('" + selector + "').getBoundingClientRect().toJSON()");
    return Map.of(
        "x",
        box.get("x").asDouble() + x * box.get("width").asDouble(),
        "y",
        box.get("y").asDouble() + y * box.get("height").asDouble());
  }

  /** Presses a key by its name, such as Tab. */
  public void press(String key, boolean withControl) throws Exception {
    for (String type : List.of("keyDown", "keyUp")) {
      call(
          "Input.dispatchKeyEvent",
          Map.of(
              "type",
              type,
              "key",
              key,
              "modifiers",
              withControl ? 2 : 0,
              "text",
              key.equals("Enter") ? "\r" : ""));
    }
  }

  /** Waits until a script's value is truthy. */
  public void awaitTrue(String script) throws Exception {
    eventually(script, () -> evaluate("Boolean(" + script + ")").asBoolean());
  }

  private void eventually(String what, Callable<Boolean> condition) throws Exception {
    for (long start = System.nanoTime(); !condition.call(); Thread.sleep(20)) {
      assertThat(Duration.ofNanos(System.nanoTime() - start)).as(what).isLessThan(patience);
    }
  }

  /** Leaves a picture in the build folder, for a person to look at. */
  public void screenshot(String name) throws Exception {
    String png = call("Page.captureScreenshot", Map.of()).get("data").asString();
    Files.write(Path.of("target", name), Base64.getDecoder().decode(png));
  }

  @Override
  public void close() {
    List<ProcessHandle> all = new ArrayList<>(process.descendants().toList());
    all.addFirst(process.toHandle());
    all.forEach(ProcessHandle::destroyForcibly);
    process.onExit().join();
    http.shutdownNow();
  }
}
