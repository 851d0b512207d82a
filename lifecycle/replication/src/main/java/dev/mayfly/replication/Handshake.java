package dev.mayfly.replication;

import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Opens a connection: TLS if configured, then each side proves that it has the cluster secret with
 * an HMAC over both sides' nonces and names. A nonce ends in the id of its sender's run, which is
 * this object's life. Members of 0.5.0 have the empty id. Thread-safe.
 */
final class Handshake {
  /**
   * It was 1 up to 0.4.0, whose members know no levels, and so must not share a log with later
   * ones.
   */
  private static final int VERSION = 2;

  private static final int NONCE_BYTES = 32;
  private static final int RUN_BYTES = 16;
  private static final int MAX_BYTES = 4096;
  private static final String HMAC = "HmacSHA256";

  /** Shorter than the caller waits, so that it hears why it is refused. */
  private static final Duration CALL_BACK = Duration.ofMillis(1500);

  /** A connection from a member that has proved itself, and the members as it knew them then. */
  record Caller(Member member, String run, List<Member> members, Wire wire) {}

  /** A connection to the run that answered at a member's address. */
  record Callee(Member member, String run, Wire wire) {}

  private final SecureRandom random = new SecureRandom();
  private final byte[] run = new byte[RUN_BYTES];
  private final Residents residents = new Residents();
  private final Member self;
  private final SecretKeySpec key;
  private final @Nullable SSLContext tls;

  Handshake(LogSettings settings) throws IOException {
    random.nextBytes(run);
    self = settings.self();
    key = new SecretKeySpec(settings.secret().getBytes(StandardCharsets.UTF_8), HMAC);
    LogTls stores = settings.tls();
    tls = stores == null ? null : context(stores);
  }

  Callee dial(Socket socket, Member target, List<Member> members) throws IOException {
    long dial = residents.nextDial();
    socket.connect(new InetSocketAddress(target.host(), target.port()));
    Wire wire =
        new Wire(tls == null ? socket : Tls.secure(tls, socket, target.host(), target.port()));
    byte[] myNonce = nonce();
    byte[] me =
        Stream.concat(Stream.of(self), members.stream())
            .map(AddressBook::format)
            .collect(Collectors.joining("\n"))
            .getBytes(StandardCharsets.UTF_8);
    wire.send(VERSION, myNonce);
    byte[] theirNonce = wire.receive(MAX_BYTES).body();
    wire.send(0, me);
    wire.send(0, proof("caller", target, myNonce, theirNonce, me));
    check(wire.receive(MAX_BYTES).body(), proof("callee", target, myNonce, theirNonce, me));
    residents.answered(target.name(), runIn(theirNonce), dial);
    return new Callee(target, runIn(theirNonce), wire);
  }

  /** False once another run has answered at its address. */
  boolean isResident(Callee callee) {
    return residents.includes(callee.member().name(), callee.run());
  }

  /**
   * Throws unless the caller also answers at its member's address. A new run is called back.
   *
   * @param orNobody whether it is enough that nobody answers there
   */
  void checkResident(Caller caller, AddressBook addresses, boolean orNobody) throws IOException {
    Member known = addresses.other(caller.member().name());
    if (residents.includes(known.name(), caller.run())) {
      return;
    }
    String problem = known.name() + " has been replaced by the one at " + known.address();
    long dial = residents.nextDial();
    try (Socket socket = new Socket()) {
      var _ = Wire.within(CALL_BACK, socket, _ -> dial(socket, known, addresses.members()));
    } catch (IOException e) {
      residents.answered(known.name(), null, dial);
      if (orNobody) {
        return;
      }
      problem = "it cannot call back at %s: %s".formatted(known.address(), e.getMessage());
    }
    if (!residents.includes(known.name(), caller.run())) {
      throw new IOException(
          known.equals(caller.member())
              ? problem
              : "it has missed this member's replacement, and calls it at %s; repeat that"
                  .formatted(known.address()));
    }
  }

  Caller accept(Socket socket) throws IOException {
    Wire wire =
        new Wire(tls == null ? socket : tls.getSocketFactory().createSocket(socket, null, true));
    try {
      Wire.Frame hello = wire.receive(MAX_BYTES);
      if (hello.kind() != VERSION) {
        throw new IOException(
            "this member speaks version %d, not %d; stop every scheduler, and start all on one release"
                .formatted(VERSION, hello.kind()));
      }
      byte[] myNonce = nonce();
      wire.send(0, myNonce);
      byte[] caller = wire.receive(MAX_BYTES).body();
      check(wire.receive(MAX_BYTES).body(), proof("caller", self, hello.body(), myNonce, caller));
      wire.send(0, proof("callee", self, hello.body(), myNonce, caller));
      List<Member> named = new ArrayList<>();
      for (String line : new String(caller, StandardCharsets.UTF_8).split("\n", -1)) {
        named.add(AddressBook.parse(line));
      }
      return new Caller(
          named.getFirst(), runIn(hello.body()), named.subList(1, named.size()), wire);
    } catch (IOException e) {
      wire.sendFailure(String.valueOf(e.getMessage()));
      throw e;
    }
  }

  private static void check(byte[] given, byte[] expected) throws IOException {
    if (!MessageDigest.isEqual(given, expected)) {
      throw new IOException("the cluster secrets differ, or another member has that address");
    }
  }

  private byte[] proof(String side, Member callee, byte[]... parts) throws IOException {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(key);
      mac.update(
          ("mayfly log " + side + " " + callee.name() + "\n").getBytes(StandardCharsets.UTF_8));
      for (byte[] part : parts) {
        mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(part.length).array());
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  private byte[] nonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return ByteBuffer.allocate(NONCE_BYTES + RUN_BYTES).put(nonce).put(run).array();
  }

  private static String runIn(byte[] nonce) {
    return HexFormat.of().formatHex(nonce, Math.min(NONCE_BYTES, nonce.length), nonce.length);
  }

  private static SSLContext context(LogTls stores) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {stores.keys()}, new TrustManager[] {stores.trust()}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot set up TLS for the log: " + e.getMessage(), e);
    }
  }
}
