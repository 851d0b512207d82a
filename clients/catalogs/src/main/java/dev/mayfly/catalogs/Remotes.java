package dev.mayfly.catalogs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.tables.rest.Reply;
import dev.mayfly.tables.rest.RestCatalog;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The ways to attached catalogs. A gateway's planner goes straight there, and others ask a gateway.
 */
public final class Remotes {
  private static volatile @Nullable Remote inGateway;

  /** A gateway's answer, or the catalog's failure. */
  private record Relayed(Remote.@Nullable Answer answer, @Nullable String problem) {}

  private Remotes() {}

  /** Has all planning in this process use a gateway's own connections. */
  public static void planWith(Connections connections) {
    inGateway = question -> ask(question, connections);
  }

  /** The way for a client's planning. */
  public static Remote of(SchedulerApi api) {
    return Objects.requireNonNullElse(inGateway, question -> askAGateway(question, api));
  }

  private static Remote.Answer ask(Remote.Question question, Connections connections)
      throws IOException {
    EntryName name = question.name();
    RestCatalog catalog =
        connections.to(
            CatalogAddress.parse(
                Objects.requireNonNull(name.catalog()), question.catalog().properties()));
    return switch (question.kind()) {
      case SCHEMAS -> new Remote.Answer(catalog.namespaces(), null);
      case TABLES -> new Remote.Answer(catalog.tables(name.schema()).orElse(null), null);
      case LOCATION -> new Remote.Answer(catalog.locationOf(name.schema()).stream().toList(), null);
      case LOAD -> tableIn(catalog.load(name.schema(), name.name()), 404);
      case CREATE -> create(catalog, name, Objects.requireNonNull(question.request()));
    };
  }

  private static Remote.Answer create(RestCatalog catalog, EntryName name, String request) {
    try {
      return tableIn(catalog.create(name.schema(), request.getBytes(UTF_8)), 409);
    } catch (IOException e) {
      throw new BadInputException(
          e.getMessage()
              + " The table may have been created. To finish, send the statement again.");
    }
  }

  private static Remote.Answer tableIn(Reply reply, int statusOfNone) throws IOException {
    return new Remote.Answer(
        null,
        reply.status() == statusOfNone
            ? null
            : new String(reply.metadata().orElseThrow(reply::failure), UTF_8));
  }

  private static Remote.Answer askAGateway(Remote.Question question, SchedulerApi api)
      throws IOException {
    JsonMapper json = JsonMapper.shared();
    Relayed relayed =
        json.readValue(api.ownGateways().relay(json.writeValueAsBytes(question)), Relayed.class);
    if (relayed.answer() == null) {
      throw new BadInputException(String.valueOf(relayed.problem()));
    }
    return relayed.answer();
  }

  /**
   * A gateway's side of that, for a trusted user. Such a user can read every file with the
   * cluster's keys, and so is judged only on what a catalog's secret adds to that.
   */
  public static byte[] relay(byte[] asked, SignedIn user, SchedulerApi api, Connections connections)
      throws IOException {
    JsonMapper json = JsonMapper.shared();
    try {
      Remote.Question question = json.readValue(asked, Remote.Question.class);
      EntryName name = question.name();
      List<CatalogRequest.Change> creates =
          question.kind() == Remote.Kind.CREATE
              ? List.of(
                  new CatalogRequest.Change(
                      name.containers().getFirst(), List.of(Privilege.CREATE)))
              : List.of();
      EntryName catalog = name.governors().getLast();
      Attachment logged =
          api.catalog()
              .read(CatalogRequest.named(List.of(catalog)).changing(creates))
              .find(catalog)
              .map(CatalogEntry::attachment)
              .orElse(null);
      // Only an administrator chooses the address to which a secret goes.
      if (!user.admin() && !question.catalog().equals(logged)) {
        throw new BadInputException("No such catalog is attached as " + catalog + ".");
      }
      return json.writeValueAsBytes(new Relayed(ask(question, connections), null));
    } catch (BadInputException | JacksonException | RefusedException e) {
      return json.writeValueAsBytes(new Relayed(null, e.getMessage()));
    }
  }
}
