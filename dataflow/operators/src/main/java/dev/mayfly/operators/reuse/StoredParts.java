package dev.mayfly.operators.reuse;

import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.exchange.StoredSegment;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What one refresh of a view leaves for the next. Only the same release reads it, so its format may
 * change freely.
 *
 * @param fingerprint of the whole plan and of all that it read
 * @param rowSteps a fingerprint of the steps that made the rows of the layers, if it has those in
 *     the place of cuts
 */
public record StoredParts(String fingerprint, List<Cut> cuts, String rowSteps, List<Layer> layers)
    implements Serializable {
  public static final StoredParts NONE = new StoredParts("", List.of(), "", List.of());

  /**
   * A place in the plan at which the rows of each part of a table are kept.
   *
   * @param plan a fingerprint of the steps up to that place
   * @param by the columns whose hash chose each row's bucket
   * @param segments each has some buckets of all the parts
   * @param givenUp whether its parts were once too large to be worth keeping
   */
  public record Cut(
      String plan,
      List<Integer> by,
      List<Part> parts,
      List<StoredSegment> segments,
      boolean givenUp)
      implements Serializable {}

  /**
   * One part of a table.
   *
   * @param number marks its rows in the segments
   * @param bytes the size of its files
   */
  public record Part(String name, String digest, int number, long bytes) implements Serializable {}

  /** The same, with the segments that its job has written for all cuts. */
  public StoredParts with(List<StoredSegment> written) {
    List<Cut> filled = new ArrayList<>();
    for (Cut cut : cuts) {
      String ending = "." + PartKeeper.extension(filled.size());
      List<StoredSegment> own =
          written.stream().filter(each -> each.key().endsWith(ending)).toList();
      filled.add(new Cut(cut.plan(), cut.by(), cut.parts(), own, cut.givenUp()));
    }
    return new StoredParts(fingerprint, filled, rowSteps, layers);
  }

  /** The same, with the data files that its job has written, by the numbers of their layers. */
  public StoredParts withData(Map<Integer, List<StoredSegment>> written) {
    return new StoredParts(
        fingerprint,
        cuts,
        rowSteps,
        layers.stream()
            .map(layer -> layer.with(written.getOrDefault(layer.number(), layer.data())))
            .toList());
  }

  /** The view's data files that its layers have. */
  public List<StoredSegment> data() {
    return layers.stream().flatMap(layer -> layer.data().stream()).toList();
  }

  public List<StoredSegment> segments() {
    return cuts.stream().flatMap(cut -> cut.segments().stream()).toList();
  }

  /** The same, less each cut and each layer that has one of these segments. */
  public StoredParts without(Predicate<StoredSegment> lost) {
    return new StoredParts(
        fingerprint,
        cuts.stream().filter(cut -> cut.segments().stream().noneMatch(lost)).toList(),
        rowSteps,
        layers.stream().filter(layer -> layer.data().stream().noneMatch(lost)).toList());
  }

  public byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeUTF(fingerprint);
    out.writeInt(cuts.size());
    for (Cut cut : cuts) {
      out.writeUTF(cut.plan());
      out.writeInt(cut.by().size());
      for (int column : cut.by()) {
        out.writeInt(column);
      }
      out.writeInt(cut.parts().size());
      for (Part part : cut.parts()) {
        out.writeUTF(part.name());
        out.writeUTF(part.digest());
        out.writeInt(part.number());
        out.writeLong(part.bytes());
      }
      write(cut.segments(), out);
      out.writeBoolean(cut.givenUp());
    }
    out.writeUTF(rowSteps);
    out.writeInt(layers.size());
    for (Layer layer : layers) {
      layer.write(out);
    }
    return bytes.toByteArray();
  }

  static void write(List<StoredSegment> segments, DataOutputStream out) throws IOException {
    out.writeInt(segments.size());
    for (StoredSegment segment : segments) {
      out.writeUTF(segment.key());
      out.writeLong(segment.size());
      out.writeInt(segment.crc32c());
      out.writeLong(segment.rows());
      out.writeInt(segment.note().length);
      out.write(segment.note());
    }
  }

  static List<StoredSegment> segmentsIn(DataInputStream in) throws IOException {
    return list(
        in,
        () ->
            new StoredSegment(
                in.readUTF(),
                in.readLong(),
                in.readInt(),
                in.readLong(),
                in.readNBytes(in.readInt())));
  }

  public static StoredParts decode(byte[] bytes) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
    Item<Part> part = () -> new Part(in.readUTF(), in.readUTF(), in.readInt(), in.readLong());

    Item<Cut> cut =
        () ->
            new Cut(
                in.readUTF(),
                list(in, in::readInt),
                list(in, part),
                segmentsIn(in),
                in.readBoolean());
    return new StoredParts(
        in.readUTF(), list(in, cut), in.readUTF(), list(in, () -> Layer.read(in)));
  }

  interface Item<T> {
    T read() throws IOException;
  }

  static <T> List<T> list(DataInputStream in, Item<T> item) throws IOException {
    List<T> items = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      items.add(item.read());
    }
    return items;
  }
}
