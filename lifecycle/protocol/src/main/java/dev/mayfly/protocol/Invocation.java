package dev.mayfly.protocol;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The payload of a function invocation. It carries no task: work is bound when the worker dials in.
 *
 * <p>It is one JSON string, {@code "mayfly1 TICKET HOST:PORT,HOST:PORT"}, so that the worker needs
 * no JSON library.
 *
 * @param schedulers the addresses that workers dial, the inviting leader first
 */
public record Invocation(String ticket, List<String> schedulers) {
  private static final Pattern PAYLOAD = Pattern.compile("\"mayfly1 ([\\w.-]+) ([^\\s\"\\\\]+)\"");

  public Invocation {
    schedulers = List.copyOf(schedulers);
  }

  /** Returns the payload to invoke with. */
  public String toJson() {
    return "\"mayfly1 " + ticket + " " + String.join(",", schedulers) + "\"";
  }

  /** Reads a payload that {@link #toJson} wrote. */
  public static Invocation parse(String json) {
    Matcher matcher = PAYLOAD.matcher(json.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "the payload is not an invocation from a Mayfly scheduler");
    }
    return new Invocation(matcher.group(1), List.of(matcher.group(2).split(",")));
  }
}
