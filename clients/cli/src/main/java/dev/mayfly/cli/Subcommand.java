package dev.mayfly.cli;

import dev.mayfly.cli.text.Terminal;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** What every command has: a cluster folder and a terminal. A failure is thrown, not printed. */
public abstract class Subcommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  /** Does the work, and returns whether it succeeded. If not, it has said why. */
  protected abstract boolean run() throws IOException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    root().headStart.await();
    return run() ? 0 : 1;
  }

  /** Returns what a call gives that waits and uses no JSON, and readies that library meanwhile. */
  protected final <T> T whileJsonLoads(Parallel.Call<T> call) throws IOException {
    root().headStart.forStatus();
    T result = call.run();
    awaitHeadStart();
    return result;
  }

  /** Readies the libraries that plan SQL, side by side. */
  protected final void loadPlanners() throws IOException {
    root().headStart.forSqlAfterAll();
    awaitHeadStart();
  }

  private void awaitHeadStart() throws IOException {
    try {
      root().headStart.await();
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    }
  }

  protected final Terminal terminal() {
    return root().terminal;
  }

  protected final Path folder() {
    return root().cluster;
  }

  /** Connects for work that should ride out an outage. */
  protected final MayflyClient connect() throws IOException {
    return MayflyClient.connect(profile(), WaitLimits.DEFAULT, terminal()::note);
  }

  /** The same, for work on a job, which also waits for schedulers that are down at its start. */
  protected final MayflyClient connectPatiently() throws IOException {
    MayflyClient client = connect();
    client.api().expectRestart();
    return client;
  }

  /** Connects for a quick question to the scheduler. */
  protected final SchedulerApi api() throws IOException {
    return new SchedulerApi(profile(), WaitLimits.BRIEF, terminal()::note);
  }

  /** The same, but it waits as {@link #connectPatiently} does. It needs only a token. */
  protected final SchedulerApi patientApi() throws IOException {
    SchedulerApi api = new SchedulerApi(profile(), WaitLimits.DEFAULT, terminal()::note);
    api.expectRestart();
    return api;
  }

  /** The way to reach the cluster, which must not have been shut down. */
  protected final Profile profile() throws IOException {
    if (LocalCluster.isShutDown(folder())) {
      throw new IOException("the cluster in " + folder() + " is down; start it with 'mayfly up'");
    }
    return Profile.read(folder());
  }

  private Main root() {
    return (Main) spec.root().userObject();
  }
}
