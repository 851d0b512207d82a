package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One tab of headless Chromium, driven through its DevTools protocol. */
final class Browser implements AutoCloseable, WebSocket.Listener {
  /** Uncaught exceptions, and what the page's security policy blocked. */
  final List<String> errors = new CopyOnWriteArrayList<>();

  private final Process process;
  private final HttpClient http = HttpClient.newHttpClient();
  private final Map<Integer, CompletableFuture<JsonNode>> replies = new ConcurrentHashMap<>();
  private final Set<String> events = ConcurrentHashMap.newKeySet();
  private final StringBuilder partial = new StringBuilder();
  private WebSocket socket;
  private String session;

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
    command.add("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE " + Rig.HOST);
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
    Rig.eventually(
        "Chromium", () -> Files.exists(portFile) && Files.readAllLines(portFile).size() == 2);
    URI address =
        URI.create("ws://" + Rig.HOST + ":" + String.join("", Files.readAllLines(portFile)));
    socket = http.newWebSocketBuilder().buildAsync(address, this).join();
    JsonNode tab = call("Target.createTarget", Map.of("url", "about:blank")).get("targetId");
    session =
        call("Target.attachToTarget", Map.of("targetId", tab, "flatten", true))
            .get("sessionId")
            .asString();
    call("Runtime.enable", Map.of());
    call("Log.enable", Map.of());
  }

  JsonNode call(String method, Map<String, ?> parameters) throws Exception {
    int id = replies.size();
    CompletableFuture<JsonNode> reply = new CompletableFuture<>();
    replies.put(id, reply);
    ObjectNode request = ApiClient.JSON.valueToTree(Map.of("params", parameters));
    request.put("id", id).put("method", method);
    if (session != null) {
      request.put("sessionId", session);
    }
    socket.sendText(request.toString(), true).join();
    JsonNode answer = reply.get(Rig.PATIENCE.toSeconds(), TimeUnit.SECONDS);
    assertThat(answer.has("result")).as(answer.toString()).isTrue();
    return answer.get("result");
  }

  @Override
  public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
    partial.append(text);
    if (last) {
      JsonNode message = ApiClient.JSON.readTree(partial.toString());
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

  void open(String url) throws Exception {
    call("Page.navigate", Map.of("url", url));
  }

  /** Fails unless the page asks the user whether to leave. */
  void reloadDespiteItsQuestion() throws Exception {
    call("Page.enable", Map.of());
    events.clear();
    evaluate("setTimeout(() => location.reload())");
    Rig.eventually("the question", () -> events.contains("Page.javascriptDialogOpening"));
    call("Page.handleJavaScriptDialog", Map.of("accept", true));
    Rig.eventually("the reload", () -> events.contains("Page.loadEventFired"));
  }

  JsonNode evaluate(String script) throws Exception {
    JsonNode result =
        call(
            "Runtime.evaluate",
            Map.of("expression", script, "returnByValue", true, "awaitPromise", true));
    assertThat(result.has("exceptionDetails")).as(result.toString()).isFalse();
    return result.at("/result/value");
  }

  String text() throws Exception {
    return evaluate("document.body?.innerText ?? ''").asString();
  }

  void awaitText(String text) throws Exception {
    try {
      Rig.eventually("the page to show " + text, () -> text().contains(text));
    } catch (AssertionError e) {
      throw new AssertionError("'" + text + "' is not in:\n" + text() + "\n" + errors, e);
    }
  }

  /** Sends a mouse event at a point given in fractions of an element's width and height. */
  void mouse(String type, String selector, double x, double y) throws Exception {
    JsonNode box =
        evaluate("document.querySelector('" + selector + "').getBoundingClientRect().toJSON()");
    call(
        "Input.dispatchMouseEvent",
        Map.of(
            "type",
            type,
            "button",
            type.equals("mouseMoved") ? "none" : "left",
            "clickCount",
            1,
            "x",
            box.get("x").asDouble() + x * box.get("width").asDouble(),
            "y",
            box.get("y").asDouble() + y * box.get("height").asDouble()));
  }

  void click(String selector) throws Exception {
    mouse("mousePressed", selector, 0.5, 0.5);
    mouse("mouseReleased", selector, 0.5, 0.5);
  }

  /** Leaves a picture in the build folder, for a person to look at. */
  void screenshot(String name) throws Exception {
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
