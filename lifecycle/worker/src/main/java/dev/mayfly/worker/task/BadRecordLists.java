package dev.mayfly.worker.task;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.proto.SetAside;
import dev.mayfly.proto.TablePart;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes the records that a task sets aside in one part of a table, as gzipped JSON Lines. */
final class BadRecordLists {
  private static final Schema COLUMNS =
      Schema.parse("file VARCHAR, line BIGINT, offset BIGINT, problem VARCHAR");

  /** With what the compressor holds back, a list stays within the MiB that one checksum covers. */
  private static final int FULL_BYTES = 768 << 10;

  private final SetAside.Builder found = SetAside.newBuilder();
  private final List<Finding.BadRecord> unwritten = new ArrayList<>();
  private final Batch row = new Batch(COLUMNS.types());
  private @Nullable Open open;

  private record Open(ByteArrayOutputStream bytes, GZIPOutputStream gzip, BatchWriter lines) {}

  BadRecordLists(Finding.TablePart part) {
    found
        .setScan(part.scan())
        .setPart(
            TablePart.newBuilder()
                .setTable(part.table())
                .setDeclaration(part.declaration())
                .setPart(part.part())
                .setAllowed(part.allowed().records())
                .setAllowedPerBillion(part.allowed().perBillion()));
  }

  void add(Finding.BadRecord record) {
    unwritten.add(record);
    count(1);
  }

  void count(long records) {
    found.setRecords(found.getRecords() + records);
  }

  /** Compresses what was added, and stores each list that fills. */
  void write(Writes writes) throws IOException {
    for (Finding.BadRecord record : unwritten) {
      if (open == null) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        GZIPOutputStream gzip = new GZIPOutputStream(bytes);
        open = new Open(bytes, gzip, OutputFormat.JSONL.open(COLUMNS, gzip));
      }
      row.clear();
      row.append(Row.of(record.file(), record.line(), record.offset(), record.problem()));
      open.lines().write(row);
      if (open.bytes().size() >= FULL_BYTES) {
        store(open, writes);
      }
    }
    unwritten.clear();
  }

  /** Stores the rest, for the next checkpoint to name. */
  SetAside finish(Writes writes) throws IOException {
    write(writes);
    if (open != null) {
      store(open, writes);
    }
    return found.build();
  }

  private void store(Open list, Writes writes) throws IOException {
    list.lines().finish();
    list.gzip().close();
    ObjectWriter object = writes.createUnlisted("jsonl.gz");
    list.bytes().writeTo(object);
    found.addLists(ObjectRefs.toRef(object.finish(list.lines().rows())));
    open = null;
  }
}
