package dev.mayfly.scheduler.server.metrics;

import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.core.Metric;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Everything that one scheduler measures. Labels never hold a user's text. Thread-safe. */
public final class Metrics {
  private static final Duration[] BUCKETS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000, 60_000, 600_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private record Series(Metric metric, String label) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<Series, DoubleConsumer> coreSeries = new ConcurrentHashMap<>();
  private final Timer loopWait =
      timer("loop.wait", "How long the oldest step of a batch waited for the loop")
          .register(registry);
  private final Timer logAppend =
      timer("log.append", "From appending an entry to its being durable on a majority")
          .register(registry);
  private final Timer heartbeatRoundTrip =
      timer("heartbeat.round.trip", "How long workers say that they waited for acknowledgements")
          .register(registry);
  private final Counter logRecords =
      counter("log.records", "Records in the entries that this member appended").register(registry);
  private final Counter heartbeats =
      counter("heartbeats", "Heartbeats that were acknowledged").register(registry);
  private volatile @Nullable ClusterStatus cluster;

  public Metrics() {
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    clusterGauge("leader", "1 while this member leads", _ -> 1);
    clusterGauge("slots", "The most workers to run at once", ClusterStatus::slots);
    clusterGauge("workers", "Live workers", ClusterStatus::workers);
    clusterGauge("workers.busy", "Workers that hold a lease", ClusterStatus::busy);
    clusterGauge("workers.starting", "Invocations yet to dial in", ClusterStatus::starting);
    clusterGauge("jobs.active", "Jobs that have not ended", ClusterStatus::activeJobs);
    clusterGauge("tasks.queued", "Tasks that wait for a worker", ClusterStatus::queuedTasks);
  }

  /** Records one of the core's measurements. */
  public void add(Metric metric, String label, double value) {
    coreSeries.computeIfAbsent(new Series(metric, label), this::register).accept(value);
  }

  private DoubleConsumer register(Series series) {
    Metric metric = series.metric();
    String name = metric.name().toLowerCase(Locale.ROOT).replace('_', '.');
    String label =
        metric == Metric.COST_DOLLARS ? series.label() : series.label().toLowerCase(Locale.ROOT);
    if (!metric.isDuration()) {
      return counter(name, metric.help()).tag(metric.labelName(), label).register(registry)
          ::increment;
    }
    Timer timer = timer(name, metric.help()).tag(metric.labelName(), label).register(registry);
    return seconds -> timer.record((long) (seconds * 1e9), TimeUnit.NANOSECONDS);
  }

  /** Sets the fleet's gauges. Null, for a follower, makes them zero. */
  public void showCluster(@Nullable ClusterStatus status) {
    cluster = status;
  }

  public void loopWaited(long nanos) {
    loopWait.record(nanos, TimeUnit.NANOSECONDS);
  }

  public void appended(int records, long nanos) {
    logRecords.increment(records);
    logAppend.record(nanos, TimeUnit.NANOSECONDS);
  }

  /** Counts a heartbeat, and the wait for an earlier answer that it reports, if any. */
  public void heartbeatAcknowledged(long roundTripMicros) {
    if (roundTripMicros > 0) {
      heartbeatRoundTrip.record(roundTripMicros, TimeUnit.MICROSECONDS);
    }
    heartbeats.increment();
  }

  /** Counts a worker's connection that the port closed or turned away. */
  public void connectionDropped(String reason) {
    counter("connections.dropped", "Workers' connections that the port closed, by reason")
        .tag("reason", reason)
        .register(registry)
        .increment();
  }

  /** Times one call to the object store, with its retries and pages. */
  public void storageCalled(String operation, boolean failed, long nanos) {
    timer("storage.calls", "The scheduler's own calls to storage")
        .tags("operation", operation, "result", failed ? "failed" : "done")
        .register(registry)
        .record(nanos, TimeUnit.NANOSECONDS);
  }

  public void httpAnswered(int status) {
    counter("http.responses", "Answers of the HTTP API")
        .tag("status", Integer.toString(status))
        .register(registry)
        .increment();
  }

  public void watchLoopQueue(Supplier<Number> depth) {
    gauge("loop.queue", "Steps that wait for the loop", depth);
  }

  public void watchConnections(Supplier<Number> open) {
    gauge("connections", "Open connections on the worker port", open);
  }

  /** Returns Prometheus's text format. */
  public String scrape() {
    return registry.scrape();
  }

  private void clusterGauge(String name, String help, ToLongFunction<ClusterStatus> field) {
    gauge(
        name,
        help,
        () -> {
          ClusterStatus status = cluster;
          return status == null ? 0 : field.applyAsLong(status);
        });
  }

  private void gauge(String name, String help, Supplier<Number> value) {
    Gauge.builder("mayfly." + name, value).description(help).register(registry);
  }

  private static Counter.Builder counter(String name, String help) {
    return Counter.builder("mayfly." + name).description(help);
  }

  private static Timer.Builder timer(String name, String help) {
    return Timer.builder("mayfly." + name).description(help).serviceLevelObjectives(BUCKETS);
  }
}
