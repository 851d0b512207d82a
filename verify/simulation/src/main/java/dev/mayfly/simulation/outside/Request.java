package dev.mayfly.simulation.outside;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * What stands for the bytes of a request. One with no mark adds an empty snapshot.
 *
 * @param parent zero if the table has no snapshot
 * @param load the statement whose rows it carries
 */
record Request(
    long snapshot,
    long parent,
    long number,
    long schema,
    String mark,
    String job,
    String load,
    List<String> files) {
  static Request empty(long snapshot, OtherCatalog.Metadata table) {
    return new Request(
        snapshot, table.current(), table.lastNumber() + 1, table.schema(), "", "", "", List.of());
  }

  ByteString encode() {
    return ByteString.copyFromUtf8(
        String.join(
            " ",
            snapshot + " " + parent + " " + number + " " + schema,
            mark,
            job,
            load,
            String.join(" ", files)));
  }

  static Request decode(ByteString bytes) {
    List<String> words = List.of(bytes.toStringUtf8().split(" "));
    long[] numbers = words.stream().limit(4).mapToLong(Long::parseLong).toArray();
    return new Request(
        numbers[0],
        numbers[1],
        numbers[2],
        numbers[3],
        words.get(4),
        words.get(5),
        words.get(6),
        words.subList(7, words.size()));
  }
}
