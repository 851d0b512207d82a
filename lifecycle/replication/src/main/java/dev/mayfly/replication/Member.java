package dev.mayfly.replication;

/** A member's name, and the host and port at which the other members reach its log. */
public record Member(String name, String host, int port) {
  public Member {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
      throw new IllegalArgumentException(
          "a member's name is up to 64 letters, digits, dots, dashes and underscores: " + name);
    }
    if (!host.matches("\\p{Graph}+") || port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "member " + name + " has no valid address: " + host + ":" + port);
    }
  }

  /** Returns {@code host:port}. */
  public String address() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
