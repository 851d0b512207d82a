package dev.mayfly.storage.server.disk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * What the store knows of an object or a part. It follows the data in the same file, so one rename
 * publishes both: {@code data, fields, length of fields, CRC32C of fields}. The fields end in the
 * {@link DiskChecksums}, which 0.5.0 and earlier pass over.
 *
 * @param headers the content type and user metadata, to be sent back with the object
 */
public record Description(
    String key, long size, String etag, Instant modified, Map<String, String> headers) {
  private static final int FOOTER_BYTES = 8;
  private static final int MAX_FIELD_BYTES = 64 << 10;

  ByteBuffer trailer(byte[] blockSums) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(256);
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeUTF(key);
    out.writeLong(size);
    out.writeUTF(etag);
    out.writeLong(modified.toEpochMilli());
    out.writeShort(headers.size());
    for (Map.Entry<String, String> header : headers.entrySet()) {
      out.writeUTF(header.getKey());
      out.writeUTF(header.getValue());
    }
    out.write(blockSums);
    byte[] fields = bytes.toByteArray();
    if (fields.length > MAX_FIELD_BYTES) {
      throw new IOException("the headers of " + key + " are too long to store");
    }
    return ByteBuffer.allocate(fields.length + FOOTER_BYTES)
        .put(fields)
        .putInt(fields.length)
        .putInt(checksum(fields))
        .flip();
  }

  static Description read(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      return open(file, path).description();
    }
  }

  static OpenObject open(FileChannel file, Path path) throws IOException {
    long end = file.size() - FOOTER_BYTES;
    ByteBuffer footer = ByteBuffer.wrap(bytesAt(file, path, end, FOOTER_BYTES));
    int length = footer.getInt();
    byte[] fields = bytesAt(file, path, end - length, length);
    if (length == 0 || footer.getInt() != checksum(fields)) {
      throw damaged(path);
    }
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(fields));
    String key = in.readUTF();
    long size = in.readLong();
    String etag = in.readUTF();
    Instant modified = Instant.ofEpochMilli(in.readLong());
    Map<String, String> headers = new HashMap<>();
    for (int count = in.readUnsignedShort(); count > 0; count--) {
      headers.put(in.readUTF(), in.readUTF());
    }
    if (size != end - length) {
      throw damaged(path);
    }
    var object = new Description(key, size, etag, modified, Map.copyOf(headers));
    return new OpenObject(object, file, new DiskChecksums(object, file, in.readAllBytes()));
  }

  private static byte[] bytesAt(FileChannel file, Path path, long position, int length)
      throws IOException {
    if (position < 0 || length < 0 || length > MAX_FIELD_BYTES) {
      throw damaged(path);
    }
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, position + buffer.position()) < 0) {
        throw damaged(path);
      }
    }
    return buffer.array();
  }

  private static int checksum(byte[] fields) {
    CRC32C crc = new CRC32C();
    crc.update(fields);
    return (int) crc.getValue();
  }

  private static IOException damaged(Path path) {
    return new DamagedFileException(path);
  }
}
