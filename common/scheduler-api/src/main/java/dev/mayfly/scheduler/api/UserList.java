package dev.mayfly.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Everyone who may use the cluster or once could, by name. */
public record UserList(List<User> users) {
  /** How far a user is trusted. */
  public enum Trust {
    /** Runs SQL through a gateway, within their grants. */
    UNTRUSTED,
    /** Also runs code, names locations and holds the bucket's keys. */
    TRUSTED,
    /** Also overrides owners, and repairs the cluster. */
    ADMIN
  }

  /**
   * One user.
   *
   * @param id no other user ever has it, even under the same name
   * @param tokens how many they have
   */
  public record User(String id, String name, Trust trust, int tokens, boolean removed) {}

  /** What a change does. */
  public enum Action {
    /** Needs a trust and a token, and a name that is new. */
    ADD,
    /** The same, but the user gets all that the name already has. */
    INHERIT,
    REMOVE,
    SET_TRUST,
    ADD_TOKEN,
    /** Gives the user this token, and no other. */
    SET_TOKEN
  }

  /**
   * A change of one user. A repeat changes nothing more.
   *
   * @param tokenHash the SHA-256 of a token, in hexadecimal
   */
  public record Change(
      Action action, String name, @Nullable Trust trust, @Nullable String tokenHash) {
    /** Why a new user can't have a name, or null if they can. */
    public static @Nullable String problemWith(String name) {
      if (!name.matches("\\w[\\w.@-]{0,63}")) {
        return "a user's name has up to 64 ASCII letters, digits and . _ @ -, unlike '"
            + name
            + "'";
      }
      return name.equalsIgnoreCase("public")
          ? "'public' stands for everyone in a GRANT, so it can't name a user"
          : null;
    }
  }
}
