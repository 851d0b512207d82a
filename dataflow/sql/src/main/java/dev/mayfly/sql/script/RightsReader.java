package dev.mayfly.sql.script;

import java.util.List;
import java.util.Set;

/** Reads GRANT and REVOKE. */
final class RightsReader {
  private static final List<String> PRIVILEGES =
      List.of("SELECT", "INSERT", "UPDATE", "DELETE", "CREATE");

  private final Tokens tokens;
  private final NameReader names;

  RightsReader(Tokens tokens, NameReader names) {
    this.tokens = tokens;
    this.names = names;
  }

  Statement read() {
    boolean revokes = tokens.take().is("REVOKE");
    boolean onlyAdmin = revokes && tokens.skip("ADMIN", "OPTION", "FOR");
    if (onlyAdmin || tokens.peek(1).is(revokes ? "FROM" : "TO")) {
      Target role = names.role();
      tokens.expect(revokes ? "FROM" : "TO");
      String member = names.user();
      boolean admin = revokes ? onlyAdmin : tokens.skip("WITH", "ADMIN", "OPTION");
      return new Statement.Rights(role, revokes, Set.of("MEMBER"), member, admin);
    }
    boolean onlyOption = revokes && tokens.skip("GRANT", "OPTION", "FOR");
    boolean all = tokens.skip("ALL", "PRIVILEGES") || tokens.skip("ALL");
    Set<String> privileges = all ? Set.of() : Set.copyOf(tokens.list(this::privilege));
    tokens.expect("ON");
    boolean hasKind = !tokens.peek(1).text().matches("(?i)\\.|TO|FROM");
    Target target = names.target(hasKind ? names.kind("A right on") : Target.Kind.TABLE);
    tokens.expect(revokes ? "FROM" : "TO");
    String grantee = tokens.skip("PUBLIC") || tokens.skip("ROLE", "PUBLIC") ? null : names.user();
    boolean option = revokes ? onlyOption : tokens.skip("WITH", "GRANT", "OPTION");
    return new Statement.Rights(target, revokes, privileges, grantee, option);
  }

  private String privilege() {
    for (String privilege : PRIVILEGES) {
      if (tokens.skip(privilege)) {
        return privilege;
      }
    }
    throw tokens.expected(String.join(", ", PRIVILEGES) + " or ALL PRIVILEGES");
  }
}
