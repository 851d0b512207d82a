package dev.mayfly.catalogs;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.sql.script.Tokens;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans what changes an attached catalog's definitions, and refuses what Mayfly leaves to others.
 */
public record AttachedChanges(AttachedCatalogs catalogs, Entries log, SignedIn user) {
  private static final String PREFIXES = "prefixes";

  /** Refuses a change that Mayfly does not make in an attached catalog. */
  public static void requireSupported(Statement.Change change) {
    if (change instanceof Statement.Transaction(List<Script> steps, boolean _)) {
      steps.forEach(step -> requireOutside((Statement.Change) step.statement()));
    } else if (change instanceof Statement.Rename rename && rename.to().name().isAttached()) {
      throw refusal(rename.to(), change.type());
    } else if (change.target().name().isAttached()) {
      boolean ofCatalog = change.target().kind() == Target.Kind.CATALOG;
      String refused =
          switch (change) {
            case Statement.Copy _ -> change.type();
            case Statement.RowChange _, Statement.Rights _, Statement.CreateCatalog _ -> null;
            case Statement.Drop _, Statement.SetOwner _ when ofCatalog -> null;
            case Statement.SetOwner _ when change.target().kind() == Target.Kind.TABLE -> null;
            case Statement.CreateTable create ->
                create.ifExists() == Statement.IfExists.REPLACE ? "CREATE OR REPLACE TABLE" : null;
            case Statement.CreateTableAs _ -> "CREATE TABLE AS";
            default -> change.type();
          };
      if (refused != null) {
        throw refusal(change.target(), refused);
      }
    }
  }

  private static void requireOutside(Statement.Change step) {
    if (!(step instanceof Statement.Transaction) && step.target().name().isAttached()) {
      throw step.target()
          .place()
          .error(
              Code.NOT_SUPPORTED,
              "A change in an attached catalog commits by itself, so it can't be in a transaction,"
                  + " or share a key with other changes. Send it alone");
    }
    requireSupported(step);
  }

  private static SqlException refusal(Target target, String what) {
    return target
        .place()
        .error(
            Code.NOT_SUPPORTED,
            "%s is not supported in the attached catalog %s. There Mayfly creates empty tables and runs INSERT, MERGE, UPDATE and DELETE, and leaves the rest to the tables' own engine"
                .formatted(what, target.name().catalog()));
  }

  /** The writes of CREATE CATALOG, which asks the catalog once. */
  public List<Write> attach(Statement.CreateCatalog create, EntryName name) throws IOException {
    Place place = create.target().place();
    Attachment attachment = attachmentOf(create);
    CatalogListing found = log.read(CatalogRequest.named(List.of(name)));
    if (!user.admin()) {
      throw place.error(Code.PERMISSION_DENIED, "Only an administrator may attach a catalog");
    } else if (Objects.requireNonNullElse(found.level(), 0) < Attachment.LEVEL) {
      throw place.error(
          Code.NOT_SUPPORTED,
          "CREATE CATALOG needs the cluster to be at level " + Attachment.LEVEL);
    } else if (found.find(name).isPresent()) {
      return skipped(create.target(), create.ifExists(), Code.ALREADY_EXISTS);
    }
    catalogs.requireAnswer(name, attachment);
    return List.of(Write.attach(name, attachment, null));
  }

  static List<Write> skipped(Target taken, Statement.IfExists ifExists, Code code) {
    if (ifExists != Statement.IfExists.SKIP) {
      throw taken.place().error(code, "'" + taken.name() + "' already exists");
    }
    return List.of();
  }

  private static Attachment attachmentOf(Statement.CreateCatalog create) {
    Map<String, String> properties = new TreeMap<>();
    List<String> prefixes = List.of();
    for (Statement.Property each : create.properties()) {
      if (each.name().name().equals(PREFIXES)) {
        prefixes = each.values().stream().map(AttachedChanges::prefixOf).distinct().toList();
      } else {
        properties.put(each.name().name(), String.join(",", each.values()));
      }
    }
    var _ = CatalogAddress.parse(create.target().name().catalog(), properties);
    if (prefixes.isEmpty()) {
      throw new BadInputException(
          "A catalog needs prefixes = ARRAY['s3://BUCKET/PATH/'], under which all its files lie.");
    }
    return Attachment.ofCatalog(prefixes, properties);
  }

  static String prefixOf(String given) {
    return given.replaceFirst("^s3[an]://", "s3://") + (given.endsWith("/") ? "" : "/");
  }

  /** The statement that would attach a catalog again. */
  public static String textOf(CatalogEntry catalog) {
    Attachment attachment = Objects.requireNonNull(catalog.attachment());
    StringBuilder text =
        new StringBuilder("CREATE CATALOG " + catalog.name() + " USING iceberg\nWITH (\n");
    new TreeMap<>(attachment.properties())
        .forEach(
            (name, value) ->
                text.append(
                    "   %s = %s,\n".formatted(Tokens.quoteName(name), Tokens.quoteText(value))));
    return text
        + attachment.prefixes().stream()
            .map(Tokens::quoteText)
            .collect(Collectors.joining(", ", "   " + PREFIXES + " = ARRAY[", "]\n)"));
  }

  /**
   * The writes of a GRANT, a REVOKE or a change of owner. A schema or a table gets an entry with
   * the first right that is given on it.
   *
   * @param change makes the write, given the entry
   * @return nothing if there is no such thing
   */
  public Optional<List<Write>> rights(
      EntryName name, boolean revokes, Function<CatalogEntry, Write> change) throws IOException {
    CatalogRequest request = CatalogRequest.named(List.of(name));
    CatalogListing found = log.read(request);
    CatalogEntry entry = found.find(name).orElse(null);
    // Taking a right away must not depend on the other catalog.
    if (entry != null && (revokes || name.name().isEmpty())) {
      return Optional.of(List.of(change.apply(entry)));
    } else if (found.find(name.governors().getLast()).isEmpty()) {
      return Optional.empty();
    }
    Attachment attachment = Attachment.NONE;
    if (!name.name().isEmpty()) {
      AttachedTable table = catalogs.open(name, found.entries(), request);
      if (table == null) {
        return Optional.empty();
      } else if (revokes) {
        // Its grants under an earlier name would count again if it went back to that.
        return Optional.of(entriesOf(table).map(change).toList());
      } else if (table.governor().equals(entry)) {
        return Optional.of(List.of(change.apply(table.governor())));
      }
      attachment = Attachment.ofTable(table.version().uuid());
    } else if (!catalogs.has(name)) {
      return Optional.empty();
    }
    var made =
        new CatalogEntry(
            Transaction.idOfWrite(0),
            name,
            EntryKind.ofAttached(name),
            "",
            1,
            null,
            List.of(),
            List.of());
    return Optional.of(
        revokes ? List.of() : List.of(Write.attach(name, attachment, entry), change.apply(made)));
  }

  /** The writes that give a table an owner, also under any earlier name to which it may go back. */
  public Optional<List<Write>> handOver(EntryName name, String owner) throws IOException {
    Function<CatalogEntry, Write> change = entry -> Write.setOwner(entry, owner);
    List<Write> own = rights(name, false, change).orElse(null);
    if (own == null) {
      return Optional.empty();
    }
    CatalogRequest request = CatalogRequest.named(List.of(name));
    AttachedTable table = catalogs.open(name, log.read(request).entries(), request);
    Stream<CatalogEntry> others =
        table == null ? Stream.empty() : entriesOf(table).filter(each -> !each.name().equals(name));
    return Optional.of(Stream.concat(own.stream(), others.map(change)).toList());
  }

  /** Those that the user can see, under any name. */
  private Stream<CatalogEntry> entriesOf(AttachedTable table) throws IOException {
    Attachment own = Attachment.ofTable(table.version().uuid());
    return catalogs.all().entries().stream()
        .filter(
            each ->
                own.equals(each.attachment())
                    && Objects.equals(table.name().catalog(), each.name().catalog()));
  }
}
