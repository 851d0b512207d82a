package dev.mayfly.sql.script;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides a file into the statements and transactions that run one after another. */
final class ScriptReader {
  private static final Pattern QUOTES = Pattern.compile("[\"`]");

  private final Tokens tokens;
  private SqlSettings settings;
  private final TreeMap<String, ExternalTable> tables =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** The tokens of the declarations so far, by their tables' names. */
  private final Map<String, List<String>> declarations = new LinkedHashMap<>();

  /** The tables that statements have named without a schema, outside their queries. */
  private final Map<String, Identifier> bareNames = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  ScriptReader(String file, SqlSettings settings) {
    this.tokens = new Tokens(file.replaceFirst("^\uFEFF", ""), settings.parameters());
    this.settings = settings;
    skipSemicolons();
  }

  Script only() {
    Script script = next();
    if (!tokens.atEnd()) {
      throw tokens.error(
          tokens.peek().offset(),
          "Only one query or other statement can run here, but this follows");
    }
    return script;
  }

  List<Script> all() {
    List<Script> all = new ArrayList<>(List.of(next()));
    while (!tokens.atEnd()) {
      if (!(all.getLast().statement() instanceof Statement.Change)) {
        throw tokens.error(
            tokens.peek().offset(), "A file ends with its one query, but this follows");
      }
      all.add(next());
    }
    return all;
  }

  private Script next() {
    readDeclarations();
    Place place = tokens.place();
    if (!tokens.skip("START", "TRANSACTION") && !skipVerb("BEGIN")) {
      return statement();
    }
    endStatement();
    SqlSettings before = settings;
    List<Script> steps = new ArrayList<>();
    do {
      readDeclarations();
      steps.add(step(place));
    } while (!endsTransaction());
    boolean rollsBack = !skipVerb("COMMIT") && skipVerb("ROLLBACK");
    endStatement();
    settings = rollsBack ? before : settings;
    return new Script(
        new TreeMap<>(tables),
        new Statement.Transaction(steps, rollsBack),
        place,
        before,
        Script.wordsOf(steps, Script::words, rollsBack),
        Script.wordsOf(steps, Script::ownWords, rollsBack));
  }

  private boolean endsTransaction() {
    return tokens.peek().is("COMMIT") || tokens.peek().is("ROLLBACK");
  }

  private boolean skipVerb(String verb) {
    return tokens.skip(verb, "TRANSACTION") || tokens.skip(verb, "WORK") || tokens.skip(verb);
  }

  private Script step(Place begin) {
    if (tokens.atEnd()) {
      throw begin.error(SqlException.Code.SYNTAX_ERROR, "This transaction has no COMMIT");
    } else if (endsTransaction()) {
      throw begin.error(SqlException.Code.SYNTAX_ERROR, "This transaction is empty");
    }
    Script step = statement();
    if (!(step.statement() instanceof Statement.Change change)) {
      throw step.place()
          .error(SqlException.Code.NOT_SUPPORTED, "A query inside a transaction is not supported");
    } else if (change.standsAlone()) {
      throw step.place()
          .error(
              SqlException.Code.NOT_SUPPORTED,
              change.type() + " inside a transaction is not supported. Put it after COMMIT");
    }
    return step;
  }

  private Script statement() {
    List<String> own = nextWords();
    Place place = tokens.place();
    Statement statement =
        Script.statement(tokens, new NameReader(tokens, settings, this::noteBare), settings);
    endStatement();
    SqlSettings before = settings;
    followTemporary(statement);
    return new Script(
        new TreeMap<>(tables),
        statement,
        place,
        before,
        after(_ -> true, own),
        after(table -> own.stream().anyMatch(word -> mayName(word, table)), own));
  }

  private void followTemporary(Statement statement) {
    if (!(statement instanceof Statement.Change change)) {
      return;
    }
    Set<String> names = new HashSet<>(settings.temporary());
    TableName name = change.target().name();
    switch (change) {
      case Statement.Rename rename when name.isTemporary() || rename.to().name().isTemporary() ->
          throw change
              .target()
              .place()
              .error(
                  SqlException.Code.NOT_SUPPORTED,
                  "A temporary table can't be renamed, or lose its name");
      case Statement.CreateTable _, Statement.CreateTableAs _ when name.isTemporary() ->
          names.add(name.table());
      case Statement.Drop _ when name.isTemporary() -> names.remove(name.table());
      default -> {}
    }
    settings = settings.withTemporary(names);
  }

  /** A statement's tokens, after those of some tables' declarations. */
  private List<String> after(Predicate<String> tables, List<String> own) {
    return Stream.concat(
            declarations.entrySet().stream()
                .filter(each -> tables.test(each.getKey()))
                .flatMap(each -> each.getValue().stream()),
            own.stream())
        .toList();
  }

  private static boolean mayName(String word, String table) {
    return QUOTES
        .matcher(word)
        .replaceAll("")
        .equalsIgnoreCase(QUOTES.matcher(table).replaceAll(""));
  }

  private void noteBare(Identifier table) {
    bareNames.putIfAbsent(table.name(), table);
    requireOneMeaning(table.name());
  }

  /**
   * A name that the file declares, even further on, never stands for a stored table in a change.
   */
  private void requireOneMeaning(String name) {
    Identifier use = bareNames.get(name);
    if (use != null && tables.containsKey(name)) {
      throw use.place()
          .error(
              SqlException.Code.NOT_SUPPORTED,
              "%1$s is an external table of this file, which only a query can name. For the stored table, write SCHEMA.%1$s"
                  .formatted(use.name()));
    }
  }

  private void readDeclarations() {
    while (startsDeclaration()) {
      List<String> words = nextWords();
      tokens.expect("CREATE", "EXTERNAL", "TABLE");
      int offset = tokens.peek().offset();
      String name = tokens.name("the table's name");
      declarations.put(name, words);
      if (tables.put(name, ExternalTable.read(tokens, settings.dialect())) != null) {
        throw tokens.error(offset, "The table " + name + " is declared twice");
      }
      requireOneMeaning(name);
      endStatement();
      if (tokens.atEnd()) {
        throw tokens.error(
            tokens.peek().offset(),
            "Expected a statement but found the end of the file; to store the table, name it"
                + " SCHEMA."
                + name);
      }
    }
  }

  /** An external table whose name has a schema is stored, and any other is the file's own. */
  private boolean startsDeclaration() {
    return tokens.peek().is("CREATE")
        && tokens.peek(1).is("EXTERNAL")
        && !tokens.peek(4).is(".")
        && !(tokens.peek(3).is("IF") && tokens.peek(4).is("NOT"));
  }

  private List<String> nextWords() {
    return IntStream.iterate(0, at -> at + 1)
        .mapToObj(at -> tokens.peek(at).text())
        .takeWhile(word -> !word.isEmpty() && !word.equals(";"))
        .toList();
  }

  private void endStatement() {
    if (!tokens.atEnd()) {
      tokens.expect(";");
    }
    skipSemicolons();
  }

  private void skipSemicolons() {
    while (tokens.peek().is(";")) {
      tokens.expect(";");
    }
  }
}
