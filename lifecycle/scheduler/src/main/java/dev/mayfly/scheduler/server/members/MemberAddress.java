package dev.mayfly.scheduler.server.members;

import dev.mayfly.replication.Member;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One scheduler's name, host and three ports. */
public record MemberAddress(Member log, int workerPort, int httpPort) {
  private static final Pattern SPELLING =
      Pattern.compile("([^=]+)=(?:\\[([\\w:.]+)]|([\\w.-]+)):(\\d{1,5}):(\\d{1,5}):(\\d{1,5})");

  public MemberAddress {
    if (Math.min(workerPort, httpPort) < 1 || Math.max(workerPort, httpPort) > 65_535) {
      throw new IllegalArgumentException("the ports of " + log.name() + " must be from 1 to 65535");
    }
  }

  /** Reads {@code NAME=HOST:RAFTPORT:WORKERPORT:HTTPPORT}, with an IPv6 host in brackets. */
  public static MemberAddress parse(String text) {
    Matcher parts = SPELLING.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not like NAME=HOST:RAFTPORT:WORKERPORT:HTTPPORT");
    }
    String host = parts.group(2) != null ? parts.group(2) : parts.group(3);
    return new MemberAddress(
        new Member(parts.group(1), host, Integer.parseInt(parts.group(4))),
        Integer.parseInt(parts.group(5)),
        Integer.parseInt(parts.group(6)));
  }

  public String name() {
    return log.name();
  }
}
