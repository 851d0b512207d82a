package dev.mayfly.simulation.job;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.CatalogObjects;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A table's metadata, cut down to the keys of its files. */
public record TableHead(List<String> files) {
  public static final TableHead EMPTY = new TableHead(List.of());

  /** How the key ends of the one file that a commit stage writes for its job's second table. */
  public static final String OF_SECOND_TABLE = ".second";

  public static TableHead decode(ByteString bytes) {
    return new TableHead(bytes.toStringUtf8().lines().skip(1).toList());
  }

  public ByteString encode() {
    return ByteString.copyFromUtf8("table\n" + String.join("\n", files));
  }

  public ByteString asReleaseList() {
    return ByteString.copyFromUtf8(
        CatalogObjects.RELEASE_LIST_HEADING + "\n" + String.join("\n", files));
  }

  public TableHead with(Collection<String> more) {
    return new TableHead(Stream.concat(files.stream(), more.stream()).sorted().toList());
  }
}
