package dev.mayfly.statements.transaction;

import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a transaction, in order, less those that its later steps make needless. An entry
 * has one write that gives it a head, and none at all if it was both created and dropped, unless it
 * is a role.
 */
final class NetWrites {
  /** The id is that of the entry that the write makes or changes. */
  record Noted(String id, Write write) {}

  private final List<Noted> all = new ArrayList<>();

  NetWrites copy() {
    NetWrites copy = new NetWrites();
    copy.all.addAll(all);
    return copy;
  }

  /** Returns the id that the new entry has within the transaction. */
  String create(Write write, @Nullable PrivateEntry replaced) {
    if (replaced != null && replaced.stored() == null) {
      // It takes that one's place among the writes, and so its grants.
      remove(replaced, Write.Action.SET_OWNER);
      return replaced.id();
    } else if (replaced != null) {
      remove(replaced, Write.Action.COMMIT, Write.Action.ALTER);
    }
    String id = UUID.randomUUID().toString();
    if (!write.name().schema().equals(TableName.TEMPORARY)) {
      all.add(new Noted(id, write));
    }
    return id;
  }

  /** A new entry gets its head as it is created. */
  void giveHead(PrivateEntry entry, Write write) {
    int at = placeOf(entry.id(), write.action());
    if (at >= 0) {
      Write first = all.get(at).write();
      all.set(
          at, new Noted(entry.id(), first.needing(both(first.privileges(), write.privileges()))));
    } else if (entry.stored() != null) {
      all.add(new Noted(entry.id(), write));
    }
  }

  /** A write that names no privilege is for the owner alone. */
  static List<Privilege> both(List<Privilege> first, List<Privilege> second) {
    return first.isEmpty() || second.isEmpty()
        ? List.of()
        : Stream.concat(first.stream(), second.stream()).distinct().sorted().toList();
  }

  void add(PrivateEntry entry, Write write) {
    int made = placeOf(entry.id(), Write.Action.CREATE);
    EntryName name = write.newName();
    if (name != null && made >= 0 && all.get(made).write().id() == null) {
      // It is created under its last name, since the first may be in a schema that never commits.
      List<Noted> its = all.stream().filter(each -> each.id().equals(entry.id())).toList();
      all.removeAll(its);
      its.forEach(
          each ->
              all.add(
                  new Noted(
                      each.id(),
                      each.write().of(name, each.write().id(), each.write().version()))));
    } else if (!entry.isTemporary()) {
      all.add(new Noted(entry.id(), write));
    }
  }

  void drop(PrivateEntry entry, Write write) {
    int made = placeOf(entry.id(), Write.Action.CREATE);
    if (entry.stored() != null) {
      remove(entry, Write.Action.COMMIT, Write.Action.ALTER);
      all.add(new Noted(entry.id(), write));
    } else if (entry.now().kind() == EntryKind.ROLE) {
      // Its drop takes back what has been granted to it meanwhile.
      all.add(new Noted(entry.id(), write));
    } else if (made >= 0) {
      Write creation = all.get(made).write();
      if (creation.id() != null) {
        all.set(
            made,
            new Noted(creation.id(), write.of(creation.name(), creation.id(), creation.version())));
      }
      remove(entry, Write.Action.values());
    }
  }

  private void remove(PrivateEntry entry, Write.Action... actions) {
    all.removeIf(
        each -> each.id().equals(entry.id()) && List.of(actions).contains(each.write().action()));
  }

  private int placeOf(String id, Write.Action action) {
    return IntStream.range(0, all.size())
        .filter(at -> all.get(at).id().equals(id) && all.get(at).write().action() == action)
        .findFirst()
        .orElse(-1);
  }

  /** The writes, where those of a new entry have the id that the seal will give it. */
  List<Noted> inOrder() {
    Map<String, String> ids = new HashMap<>();
    List<Noted> result = new ArrayList<>();
    for (Noted each : all) {
      String id = ids.get(each.id());
      if (each.write().action() == Write.Action.CREATE) {
        ids.put(each.id(), Transaction.idOfWrite(result.size()));
      }
      result.add(
          id == null ? each : new Noted(each.id(), each.write().of(each.write().name(), id, 1)));
    }
    return result;
  }
}
