package dev.mayfly.scheduler.server.incidents;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.groupingBy;

import dev.mayfly.scheduler.api.Incidents;
import dev.mayfly.scheduler.api.Incidents.Kind;
import dev.mayfly.scheduler.api.Incidents.Outage;
import dev.mayfly.scheduler.api.Incidents.RefusedRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** One member's latest incidents, and their file. Thread-safe, but only one thread may save. */
public final class IncidentBook {
  /** Of refusals, and of outages. */
  static final int MOST = 1000;

  private static final Logger LOG = LoggerFactory.getLogger(IncidentBook.class);
  private static final JsonMapper JSON = JsonMapper.shared();

  private record Stored(List<RefusedRun> refused, List<Outage> outages, long droppedUntil) {
    Stored {
      refused = List.copyOf(refused);
      outages = List.copyOf(outages);
    }
  }

  private final Path file;
  private final List<RefusedRun> refused = new ArrayList<>();
  private final List<Outage> outages = new ArrayList<>();
  private long droppedUntil;
  private boolean changed;

  /** Goes on with a file. One that is damaged must not keep a scheduler from starting. */
  public IncidentBook(Path file) {
    this.file = file;
    try {
      Stored stored = Files.exists(file) ? JSON.readValue(file, Stored.class) : null;
      if (stored != null) {
        refused.addAll(stored.refused());
        outages.addAll(stored.outages());
        droppedUntil = stored.droppedUntil();
      }
    } catch (JacksonException e) {
      LOG.warn("{} can't be read, so the page lacks its outages and refused runs", file);
    }
  }

  /** Whoever has the most makes room, so that one user's loop hides no other's refusal. */
  public synchronized void add(RefusedRun run) {
    refused.add(run);
    if (refused.size() > MOST) {
      var byAnalyst = refused.stream().collect(groupingBy(RefusedRun::analyst)).values();
      RefusedRun oldest =
          Collections.max(byAnalyst, Comparator.comparingInt(List::size)).getFirst();
      refused.remove(oldest);
      droppedUntil = Math.max(droppedUntil, oldest.at());
    }
    changed = true;
  }

  /** Notes an outage, or a later end of the one that began then. */
  synchronized void outage(Kind kind, long from, long to) {
    outages.removeIf(each -> each.kind() == kind && each.from() == from);
    outages.add(new Outage(kind, from, to));
    if (outages.size() > MOST) {
      outages.removeFirst();
    }
    changed = true;
  }

  /** Those that touch a period. */
  public synchronized Incidents between(long from, long to) {
    return new Incidents(
        refused.reversed().stream().filter(run -> from <= run.at() && run.at() < to).toList(),
        outages.stream().filter(each -> from <= each.to() && each.from() < to).toList(),
        droppedUntil >= from ? droppedUntil : 0,
        0);
  }

  /** Writes the file if anything has changed. Readers don't wait for the disk. */
  void save() throws IOException {
    Stored stored;
    synchronized (this) {
      if (!changed) {
        return;
      }
      changed = false;
      stored = new Stored(refused, outages, droppedUntil);
    }
    try {
      Path next = file.resolveSibling(file.getFileName() + ".next");
      Files.move(Files.write(next, JSON.writeValueAsBytes(stored)), file, ATOMIC_MOVE);
    } catch (IOException e) {
      synchronized (this) {
        changed = true;
      }
      throw e;
    }
  }
}
