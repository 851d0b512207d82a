package dev.mayfly.system.jobs;

import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.plan.Output;
import dev.mayfly.examples.NightlyJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The main job, which crawls for as long as a file exists. Arguments: {@code CLICKS BILLING FILE}.
 */
public final class CrawlingTotalsJob implements Job {
  private static final Map<String, String> NO_HEADER = Map.of("header", "false");

  @Override
  public Output define(List<String> arguments) {
    String brake = arguments.get(2);
    Dataflow billing = Dataflow.read(arguments.get(1), NightlyJob.BILLING, NO_HEADER);
    Dataflow crawling =
        Dataflow.read(arguments.get(0), NightlyJob.CLICKS, NO_HEADER).filter(_ -> crawl(brake));
    return NightlyJob.dailyUsage(crawling, billing).write("csv", NO_HEADER);
  }

  private static boolean crawl(String brake) throws InterruptedException {
    Thread.sleep(0, Files.exists(Path.of(brake)) ? 400_000 : 0);
    return true;
  }
}
