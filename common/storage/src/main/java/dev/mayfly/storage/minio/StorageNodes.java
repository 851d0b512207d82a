package dev.mayfly.storage.minio;

import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.http.Reply;
import dev.mayfly.storage.s3.ListingPages;
import dev.mayfly.storage.s3.S3Exception;
import dev.mayfly.storage.s3.S3Request;
import dev.mayfly.storage.s3.S3Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What an operator needs to know of a store's nodes. */
public final class StorageNodes {
  /** MinIO waits 10 s for a peer that is silent. */
  private static final RetryLimits PATIENT = new RetryLimits(Duration.ofSeconds(15), Duration.ZERO);

  /** MinIO's own spellings of true. */
  private static final Pattern SYNCS =
      Pattern.compile("(?i)\"MINIO_FS_OSYNC\":\"(on|true|t|1|enabled)\"");

  private static final Pattern SERVER =
      Pattern.compile("\\{\"state\":\"(?:online|initializing)\",\"endpoint\":\"([^\"]*)\"");

  private static final long ENOUGH_FREE_BYTES = 256 << 20;
  private static final int ENOUGH_FREE_SHARE = 8;

  private StorageNodes() {}

  /** The endpoints that neither answer nor refuse a request that asks for no work. */
  public static List<String> silent(StorageSettings settings) throws IOException {
    S3Transport transport = new S3Transport(settings, PATIENT);
    try {
      return transport.silentEndpoints();
    } finally {
      transport.close();
    }
  }

  /**
   * Throws unless every MinIO node is known to put writes on its disk before it acknowledges them.
   *
   * @return whether the store is MinIO
   */
  public static boolean requireSyncing(StorageSettings settings) throws IOException {
    String info;
    try {
      info = askMinio(settings, adminRequest("info"));
    } catch (S3Exception denied) {
      throw new IOException(
          "MinIO does not tell this key whether it syncs its writes, without which a power cut can"
              + " lose them; give the key admin:ServerInfo",
          denied);
    }
    List<String> careless = new ArrayList<>();
    String[] servers = info.split("(?=\\{\"state\":)", -1);
    for (String server : servers) {
      Matcher running = SERVER.matcher(server);
      if (running.lookingAt() && !SYNCS.matcher(server).find()) {
        careless.add(running.group(1));
      }
    }
    if (!careless.isEmpty()) {
      throw new IOException(
          "MinIO at "
              + String.join(", ", careless)
              + " does not sync its writes, so a power cut can lose what it has acknowledged;"
              + " restart it with MINIO_FS_OSYNC=on");
    }
    return servers.length > 1;
  }

  /**
   * Throws if a disk of MinIO's is away, healing or full, and so protects no data.
   *
   * @return whether that could be asked, which takes MinIO and a key with {@code admin:StorageInfo}
   */
  public static boolean requireSoundDisks(StorageSettings settings) throws IOException {
    String info;
    try {
      info = askMinio(settings, MinioDisks.request());
    } catch (S3Exception denied) {
      info = "";
    }
    List<String> troubles = info.isEmpty() ? refusing(settings) : MinioDisks.troubles(info);
    if (!troubles.isEmpty()) {
      throw new IOException(String.join("; ", troubles) + ". Stop no other node meanwhile");
    }
    return MinioDisks.parse(info).isPresent();
  }

  /** Any key can see that much. */
  private static List<String> refusing(StorageSettings settings) throws IOException {
    S3Transport transport = new S3Transport(settings, PATIENT);
    try {
      return transport.downEndpoints().stream().map(node -> node + " is offline").toList();
    } finally {
      transport.close();
    }
  }

  /** Whether a disk has too little room to go on taking its share of the writes. */
  public static boolean isFull(long freeBytes, long totalBytes) {
    return freeBytes < Math.min(ENOUGH_FREE_BYTES, totalBytes / ENOUGH_FREE_SHARE);
  }

  /** Asks MinIO about itself, which takes an administrator's right. */
  static S3Request adminRequest(String question) {
    String path = "minio/admin/v3/" + question;
    return new S3Request("GET", path).atPath("/" + path).withSignedBody();
  }

  /**
   * Empty if the store is not MinIO. Its only refusal is that MinIO denies this key the question.
   */
  private static String askMinio(StorageSettings settings, S3Request question) throws IOException {
    if (settings.kind().isTrusted()) {
      return "";
    }
    S3Transport transport = new S3Transport(settings, PATIENT);
    boolean isMinio = false;
    try {
      Reply bucket =
          transport.call(ListingPages.listing("_mayfly/").parameter("max-keys", "1")).reply();
      isMinio = bucket.header("server").startsWith("MinIO");
      return isMinio || transport.nodes() > 1 ? transport.call(question).text() : "";
    } catch (S3Exception refused) {
      if (isMinio && refused.status() == 403) {
        throw refused;
      }
      return "";
    } finally {
      transport.close();
    }
  }
}
