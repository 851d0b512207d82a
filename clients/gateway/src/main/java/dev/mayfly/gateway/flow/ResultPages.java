package dev.mayfly.gateway.flow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.gateway.protocol.Content;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.gateway.protocol.ResultColumn;
import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.gateway.protocol.TrinoRows;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.scheduler.api.QueryAnswer;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads a query's published rows a page at a time, checked against its manifest. Thread-safe. */
public final class ResultPages {
  /** What each of a manifest's checksums covers. */
  private static final int BLOCK = 1 << 20;

  private static final int PAGE_BLOCKS = 4;
  private static final int ROW_BLOCKS = 16;
  private static final int PAGE_FILES = 32;
  private static final int MOST_READS = 3;

  /** Bounds the memory of the pages that are being made. */
  private final Semaphore turns = new Semaphore(8, true);

  private final Map<String, Semaphore> shares = new ConcurrentHashMap<>();
  private final ObjectStore store;

  /** Some rows, and where the rest begin, if there are more. */
  record Page(Content content, Cursor.@Nullable Reading next) {}

  /** Whole lines, which end at {@code end} in their file. */
  private record Lines(ByteBuffer bytes, long end) {}

  public ResultPages(ObjectStore store) {
    this.store = store;
  }

  /** One user gets two turns at a time. The manifest is read unless it is known. */
  Page read(String user, Cursor.Reading at, @Nullable Manifest known)
      throws IOException, InterruptedException {
    Semaphore share = shares.computeIfAbsent(user, _ -> new Semaphore(2, true));
    share.acquire();
    try {
      return readInTurn(at, known);
    } finally {
      share.release();
    }
  }

  private Page readInTurn(Cursor.Reading at, @Nullable Manifest known)
      throws IOException, InterruptedException {
    turns.acquire();
    try {
      return read(
          known != null ? known : Manifest.parse(at.manifest(), store.get(at.manifest())), at);
    } catch (NoSuchObjectException e) {
      throw expired();
    } finally {
      turns.release();
    }
  }

  private static StatementException expired() {
    return ErrorName.ABANDONED_QUERY.because(
        "The query's rows have expired or been lost; run it again");
  }

  /** The only page of a result that the schedulers' log holds. */
  static Content ofAnswer(User user, String job) throws IOException {
    QueryAnswer answer;
    try {
      answer = user.api().answer(job);
    } catch (RefusedException e) {
      if (e.refusal().reason() == Refusal.Reason.NOT_FOUND) {
        throw expired();
      }
      throw e;
    }
    List<ResultColumn> columns =
        answer.columns().stream()
            .map(column -> ResultColumn.ofStored(column.name(), column.type()))
            .toList();
    byte[] lines = answer.rows().getBytes(UTF_8);
    return Content.ofRows(columns, new TrinoRows(columns).add(lines, 0, lines.length).finish());
  }

  private Page read(Manifest manifest, Cursor.Reading at) throws IOException {
    List<ResultColumn> columns =
        manifest.columns().stream()
            .map(column -> ResultColumn.ofStored(column.name(), column.type()))
            .toList();
    List<Manifest.DataFile> files = manifest.files();
    List<Integer> chosen = filesOfPage(files, at);
    var rows = new TrinoRows(columns);
    long end = 0;
    for (Lines lines :
        Parallel.map(
            chosen,
            PAGE_FILES,
            file -> lines(files.get(file), file == at.file() ? at.offset() : 0))) {
      rows.add(lines.bytes().array(), lines.bytes().position(), lines.bytes().limit());
      end = lines.end();
    }
    Content content = Content.ofRows(columns, rows.finish());
    int after = at.file() + chosen.size();
    if (!chosen.isEmpty() && end < files.get(after - 1).size()) {
      return new Page(content, new Cursor.Reading(at.id(), at.manifest(), after - 1, end));
    } else if (after < files.size()) {
      return new Page(content, new Cursor.Reading(at.id(), at.manifest(), after, 0));
    }
    return new Page(content.withBadRecords(manifest.badRecordCount()), null);
  }

  /**
   * The cursor's file, and as many after it as fit whole. So only the last can be left unfinished.
   */
  private static List<Integer> filesOfPage(List<Manifest.DataFile> files, Cursor.Reading at) {
    List<Integer> chosen = new ArrayList<>();
    long bytes = -(at.offset() / BLOCK * BLOCK);
    for (int file = at.file(); file < files.size() && chosen.size() < PAGE_FILES; file++) {
      bytes += files.get(file).size();
      if (bytes > (long) PAGE_BLOCKS * BLOCK && !chosen.isEmpty()) {
        break;
      }
      chosen.add(file);
    }
    return chosen;
  }

  private Lines lines(Manifest.DataFile file, long offset) throws IOException {
    long start = offset / BLOCK * BLOCK;
    int from = (int) (offset - start);
    for (int blocks : List.of(PAGE_BLOCKS, ROW_BLOCKS + 1)) {
      byte[] bytes =
          checked(file, start, (int) Math.min((long) blocks * BLOCK, file.size() - start));
      int to = bytes.length;
      while (to > from && bytes[to - 1] != '\n') {
        to--;
      }
      if (to > from || offset == file.size()) {
        return new Lines(ByteBuffer.wrap(bytes, from, to - from), start + to);
      }
    }
    throw ErrorName.PAGE_TOO_LARGE.because("A row of the result has over " + ROW_BLOCKS + " MiB");
  }

  /** Reads again after a mismatch, since the damage may have been done on the way. */
  private byte[] checked(Manifest.DataFile file, long start, int length) throws IOException {
    List<Long> checksums = file.blocks().isEmpty() ? List.of(file.crc32c()) : file.blocks();
    byte[] bytes = new byte[length];
    for (int reads = 0; reads < MOST_READS; reads++) {
      try (InputStream in = store.read(file.key(), start, length, null)) {
        if (in.readNBytes(bytes, 0, length) == length
            && IntStream.range(0, Math.ceilDiv(length, BLOCK))
                .allMatch(
                    block ->
                        checksum(bytes, block) == checksums.get((int) (start / BLOCK) + block))) {
          return bytes;
        }
      }
    }
    throw ErrorName.CORRUPT_PAGE.because("The query's stored rows are damaged; run it again");
  }

  private static long checksum(byte[] bytes, int block) {
    var checksum = new CRC32C();
    checksum.update(bytes, block * BLOCK, Math.min(BLOCK, bytes.length - block * BLOCK));
    return checksum.getValue();
  }
}
