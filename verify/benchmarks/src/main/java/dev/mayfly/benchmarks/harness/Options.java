package dev.mayfly.benchmarks.harness;

import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.Role;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that every benchmark takes. */
public final class Options {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description =
          "Run on this cluster, with its own size and lifetime, instead of a temporary one.")
  @Nullable Path cluster;

  @Option(
      names = "--platform",
      paramLabel = "URL",
      description =
          "The platform of a cluster on other machines. Its keys come from the environment.")
  @Nullable URI platform;

  @Option(
      names = "--profile",
      paramLabel = "aws|none|FILE",
      description =
          "The limits of Lambda and S3, no limits, or a profile for the platform. Default: aws for"
              + " full-size, and otherwise none.")
  @Nullable Path profile;

  @Option(
      names = "--connection-mib",
      description =
          "With the aws profile, the MiB/s that one connection to storage reads, or 0 for no limit."
              + " Default: ${DEFAULT-VALUE}.")
  double connectionMib = Double.parseDouble(S3Limits.CONNECTION_MIB);

  @Option(
      names = "--base-port",
      description = "The temporary cluster's first port. Default: a free one.")
  int basePort;

  @Option(
      names = "--gateway",
      description = "Give the temporary cluster a gateway, to time queries meanwhile.")
  boolean gateway;

  @Option(
      names = "--tls",
      arity = "1",
      paramLabel = "true|false",
      defaultValue = "${env:MAYFLY_BENCH_TLS:-true}",
      description =
          "Whether the temporary cluster has TLS on every connection, as one on several machines"
              + " must. Default: MAYFLY_BENCH_TLS, or true.")
  boolean tls;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Keep the report so far in this file as JSON, in case the run is cut short.")
  @Nullable Path reportFile;

  @Option(names = "--keep", description = "Keep the temporary cluster's folder, with its logs.")
  boolean keep;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  @Option(names = "--seed", description = "Seeds the data and the faults. Default: a fresh one.")
  long seed = new SplittableRandom().nextLong(1_000_000);

  public boolean namesCluster() {
    return cluster != null;
  }

  /** Whether a temporary cluster has TLS. */
  public boolean usesTls() {
    return tls;
  }

  /** For a show, which measures nothing. */
  public void doWithoutTls() {
    tls = false;
  }

  /** Sets the profile, unless the user has. */
  public void profileByDefault(Path usual) {
    profile = Objects.requireNonNullElse(profile, usual);
  }

  public boolean likeAws() {
    return ClusterSpec.AWS.equals(profile);
  }

  /** The limits of a front with this share of S3's request rates, if the profile has any. */
  public @Nullable S3Limits inputLimits(double share) {
    return likeAws() ? new S3Limits(share, connectionMib) : null;
  }

  /** Finishes a benchmark's specification with the user's profile. */
  ClusterSpec build(ClusterSpec.Builder spec) throws IOException {
    spec.tls(tls);
    if (gateway) {
      spec.gateways(1);
    }
    if (basePort != 0) {
      spec.basePort(basePort);
    }
    if (likeAws()) {
      spec.option(Role.STORAGE, "connection-mib", "" + connectionMib);
    }
    return (profile == null || profile.equals(Path.of("none")) ? spec : spec.profile(profile))
        .build();
  }

  public long seed() {
    return seed;
  }

  /** For a benchmark that shapes its clusters itself. */
  public void requireTemporaryCluster() {
    if (cluster != null) {
      throw new IllegalArgumentException("this benchmark starts its own cluster; drop --cluster");
    }
  }

  public Report newReport(String benchmark) {
    Report report = new Report(json, reportFile);
    report.figure("benchmark", benchmark);
    report.figure("seed", seed);
    report.figure("cores", Runtime.getRuntime().availableProcessors());
    if (cluster == null) {
      report.figure("TLS", tls);
    }
    return report;
  }
}
