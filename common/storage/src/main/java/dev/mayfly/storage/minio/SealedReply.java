package dev.mayfly.storage.minio;

import dev.mayfly.storage.http.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Opens the reply to MinIO's {@code inspect-data}: a version, a key, and then chunks that are
 * sealed with AES-GCM. Each seal covers the chunk's number and whether it is the last, so a reply
 * that is damaged or cut short is an error. Used by one thread.
 */
final class SealedReply extends InputStream {
  private static final int VERSION = 1;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int CHUNK_BYTES = 16 << 10;
  private static final int LAST = 0x80;

  private final Reply reply;
  private final SecretKeySpec key;

  /** A chunk, and the first byte of the next if there is one. */
  private final byte[] sealed = new byte[CHUNK_BYTES + TAG_BYTES + 1];

  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private int chunks;
  private boolean ended;

  SealedReply(Reply reply) throws IOException {
    this.reply = reply;
    byte[] head = new byte[1 + KEY_BYTES];
    if (fill(reply, head, 0) < head.length || head[0] != VERSION) {
      throw new IOException("the reply to inspect-data has an unknown format");
    }
    key = new SecretKeySpec(head, 1, KEY_BYTES, "AES");
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    while (!chunk.hasRemaining()) {
      if (ended) {
        return -1;
      }
      openNext();
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(bytes, offset, count);
    return count;
  }

  private void openNext() throws IOException {
    int filled = fill(reply, sealed, Math.min(chunks, 1));
    ended = filled < sealed.length;
    try {
      Cipher cipher = cipher(Cipher.DECRYPT_MODE, ++chunks);
      cipher.updateAAD(new byte[] {(byte) (ended ? LAST : 0)});
      cipher.updateAAD(cipher(Cipher.ENCRYPT_MODE, 0).doFinal());
      chunk = ByteBuffer.wrap(cipher.doFinal(sealed, 0, ended ? filled : filled - 1));
      sealed[0] = sealed[sealed.length - 1];
    } catch (GeneralSecurityException e) {
      throw new IOException("the reply was damaged on the way", e);
    }
  }

  /** Returns how much of it is filled, which is all unless the reply has ended. */
  private static int fill(Reply reply, byte[] bytes, int from) throws IOException {
    int filled = from;
    for (int count;
        filled < bytes.length
            && (count = reply.read(bytes, filled, bytes.length - filled)) >= 0; ) {
      filled += count;
    }
    return filled;
  }

  private Cipher cipher(int mode, int number) throws GeneralSecurityException {
    ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    nonce.putInt(NONCE_BYTES - Integer.BYTES, number);
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce.array()));
    return cipher;
  }
}
