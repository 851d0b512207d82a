package dev.mayfly.scheduler.server;

import dev.mayfly.http.Carriers;
import dev.mayfly.http.LogRotation;
import dev.mayfly.scheduler.server.members.MajorityTime;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.security.Security;
import java.time.InstantSource;
import java.util.Map;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/**
 * The scheduler's process. It has no shutdown procedure: nothing is acknowledged before it is
 * durable, so every stop is a crash, and the path that recovers from one is always in use.
 */
public final class SchedulerMain {
  private static final int FAILED = 1;
  private static final int BAD_USAGE = 2;

  private SchedulerMain() {}

  public static void main(String[] arguments) {
    LogRotation.start();
    Carriers.watch();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(failure));
    // A replaced member is shut out only once its host name leads to the new one.
    Security.setProperty("networkaddress.cache.ttl", "1");
    SchedulerOptions options = new SchedulerOptions();
    CommandLine parser = options.parser();
    try {
      if (CommandLine.printHelpIfRequested(parser.parseArgs(arguments))) {
        return;
      }
      Map<String, String> environment = System.getenv();
      var time = new MajorityTime(InstantSource.system(), System::nanoTime, options.members.size());
      RemoteStore store =
          Stores.open(
              StorageSettings.fromEnvironment(environment).withClock(time.forSigning()),
              RetryLimits.DEFAULT.repeatingLateReads());
      Scheduler scheduler = Scheduler.start(options, environment, time, store, SchedulerMain::halt);
      StuckWatch.start(scheduler.driver());
      System.out.println("ready " + scheduler.url());
    } catch (CommandLine.ParameterException | IllegalArgumentException e) {
      exit(BAD_USAGE, e);
    } catch (IOException e) {
      exit(FAILED, e);
    }
  }

  private static void exit(int status, Exception cause) {
    System.err.println("mayfly scheduler: " + cause.getMessage());
    System.exit(status);
  }

  /** State that may be half changed must never be acted on or written to a snapshot. */
  private static void halt(Throwable failure) {
    try {
      LoggerFactory.getLogger(SchedulerMain.class).error("the scheduler is stopping", failure);
    } finally {
      Runtime.getRuntime().halt(FAILED);
    }
  }
}
