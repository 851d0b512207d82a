package dev.mayfly.gateway.flow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Turns cursors into text for URIs, and back. The text is encrypted, since proxies log URIs, and
 * opens only for the user to whom it was given. Thread-safe.
 */
public final class Cursors {
  /** With this much, a URI stays under the 4 KB that every proxy takes. */
  private static final int INLINE_BYTES = 2500;

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private final SecureRandom random = new SecureRandom();
  private final SecretKeySpec key;
  private final ObjectStore store;

  public Cursors(String gatewaySecret, ObjectStore store) {
    this.key =
        new SecretKeySpec(
            Hashes.sha256().digest(("cursors " + gatewaySecret).getBytes(UTF_8)), "AES");
    this.store = store;
  }

  /** The cursor of a statement that has just arrived. */
  public Cursor.Planning first(String id, ClientStatement statement) throws IOException {
    byte[] json = Json.MAPPER.writeValueAsBytes(statement);
    boolean inline = json.length <= INLINE_BYTES;
    if (!inline) {
      store.put(GatewayKeys.STATEMENTS + id, encrypt(GatewayKeys.STATEMENTS + id, json));
    }
    long now = System.currentTimeMillis();
    return new Cursor.Planning(id, now, now, inline ? statement : null, 1, null, null);
  }

  ClientStatement statementOf(Cursor.Planning cursor) throws IOException {
    if (cursor.statement() != null) {
      return cursor.statement();
    }
    String stored = GatewayKeys.STATEMENTS + cursor.id();
    try {
      return Json.MAPPER.readValue(decrypt(stored, store.get(stored)), ClientStatement.class);
    } catch (NoSuchObjectException | GeneralSecurityException e) {
      throw ErrorName.ABANDONED_QUERY.because("The statement's text has expired or been lost");
    }
  }

  public String seal(String user, Cursor cursor) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(encrypt(user, Json.MAPPER.writeValueAsBytes(cursor)));
  }

  /** Returns the cursor, if a gateway of this cluster sealed it for this user. */
  public Optional<Cursor> open(String user, String sealed) {
    try {
      return Optional.of(
          Json.MAPPER.readValue(
              decrypt(user, Base64.getUrlDecoder().decode(sealed)), Cursor.class));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private byte[] encrypt(String boundTo, byte[] plain) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    try {
      byte[] sealed = cipher(Cipher.ENCRYPT_MODE, boundTo, nonce).doFinal(plain);
      return ByteBuffer.allocate(NONCE_BYTES + sealed.length).put(nonce).put(sealed).array();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  private byte[] decrypt(String boundTo, byte[] sealed) throws GeneralSecurityException {
    if (sealed.length < NONCE_BYTES + TAG_BYTES) {
      throw new GeneralSecurityException("too short");
    }
    return cipher(Cipher.DECRYPT_MODE, boundTo, sealed)
        .doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES);
  }

  private Cipher cipher(int mode, String boundTo, byte[] nonceFirst)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonceFirst, 0, NONCE_BYTES));
    cipher.updateAAD(boundTo.getBytes(UTF_8));
    return cipher;
  }
}
