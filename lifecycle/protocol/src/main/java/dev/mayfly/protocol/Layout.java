package dev.mayfly.protocol;

import java.util.HexFormat;
import java.util.OptionalLong;

/**
 * Where the engine's objects live in the bucket. Output paths hold only manifests.
 *
 * <pre>
 * _mayfly/jobs/JOB/upload/SHA256          the client's JAR, code and payloads
 * _mayfly/jobs/JOB/lists/STAGE-SHA256     segment lists, written by the leader
 * _mayfly/jobs/JOB/TOKEN-WORKER/N.EXT     state and segments of one attempt, output included
 * _mayfly/logs/JOB/TOKEN-WORKER-N.log     what job code printed
 * _mayfly/logs/JOB/attempts.json.gz       an ended job's timeline, written by the leader
 * _mayfly/markers/SEQUENCE-WRITER-NONCE   how far the log had got: see {@link MarkerKey}
 * _mayfly/receipts/MARKER-JOB             a result's key and sources: see {@link ReceiptKey}
 * _mayfly/keys/outputs/HASH/...           each success of a key, for good: see {@link KeyMarks}
 * _mayfly/given-up/NUMBER-NONCE           the jobs whose results this disk has lost
 * _mayfly/witnesses/NONCE                 tells the disk on which a loss is being accepted
 * _mayfly/file-folders/FOLDER/_mark       an output was published among this folder's files
 * </pre>
 */
public final class Layout {
  /** The prefix that the engine keeps for itself. */
  public static final String ROOT = "_mayfly/";

  /**
   * With an analyst's name after it, the folder of results that are published only to be printed.
   */
  public static final String PRINTED = "_printed-";

  /** The last object in here lists the jobs that accepted losses have given up on this disk. */
  public static final String GIVEN_UP = ROOT + "given-up/";

  /** The last object in here holds the spending caps, for a log that has lost them. */
  public static final String CAPS = ROOT + "caps/";

  /** Each version of each user, by cluster, for a log that has lost them. */
  public static final String USERS = ROOT + "users/";

  /** Under here, a folder's own name marks it as a table of files, whatever outputs it holds. */
  public static final String FILE_FOLDERS = ROOT + "file-folders/";

  /** How the names of segment lists begin, in a job's folder. */
  public static final String LISTS = "lists/";

  /**
   * How the id of a job that changes the catalog begins. Other ids are hexadecimal, so a table's
   * file and an output's can be told apart by their keys, and neither is deleted for the other.
   */
  public static final String CATALOG_JOB = "t_";

  private static final String HEIR = "_r";
  private static final int HEIR_DIGITS = 10;

  private Layout() {}

  /** Whether a key is in the folder of a job that changes the catalog. */
  public static boolean isOfCatalogJob(String key) {
    return key.startsWith(ROOT + "jobs/" + CATALOG_JOB) && !key.contains("..");
  }

  /** The key of the empty object by which one acceptance of a loss knows its disk. */
  public static String witnessKey(long nonce) {
    return ROOT + "witnesses/" + Long.toHexString(nonce);
  }

  /** The folder of a job, ending in a slash. A {@code Slice}'s name is relative to it. */
  public static String jobFolder(String job) {
    return ROOT + "jobs/" + founderOf(job) + "/";
  }

  /** The folder of a job's own among the files of another catalog's table, ending in a slash. */
  public static String tableFolder(String ofTable, String job) {
    return ofTable + "mayfly-" + founderOf(job) + "/";
  }

  /** An id for a job that resumes another, and so has the same folder. */
  public static String heirOf(String job, long random) {
    return founderOf(job) + HEIR + HexFormat.of().toHexDigits(random, HEIR_DIGITS);
  }

  /** The first job to have had a job's folder. That is the job itself, unless it resumes one. */
  public static String founderOf(String job) {
    int mark = job.length() - HEIR_DIGITS - HEIR.length();
    return job.startsWith(HEIR, mark) ? job.substring(0, mark) : job;
  }

  /** The folder of a job's printed output, ending in a slash. */
  public static String logFolder(String job) {
    return ROOT + "logs/" + job + "/";
  }

  /** The key of an ended job's timeline, which is deleted with what the job printed. */
  public static String timelineKey(String job) {
    return logFolder(job) + "attempts.json.gz";
  }

  /** The name, in a job's folder, of a client's upload with this hash. */
  public static String uploadName(String sha256Hex) {
    return "upload/" + sha256Hex;
  }

  /** The name, in a job's folder, of a stage's segment list with this hash. */
  public static String listName(int stage, String sha256Hex) {
    return LISTS + stage + "-" + sha256Hex;
  }

  /** The start of every name, in a job's folder, that one attempt writes. Ends in a slash. */
  public static String attemptFolder(long token, String worker) {
    return token + "-" + worker + "/";
  }

  /** The token of the attempt that wrote a name in a job's folder, if an attempt did. */
  public static OptionalLong attemptOf(String name) {
    int dash = name.indexOf('-');
    if (dash < 1 || dash > 18 || !name.chars().limit(dash).allMatch(c -> c >= '0' && c <= '9')) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(Long.parseLong(name, 0, dash, 10));
  }
}
