package dev.mayfly.api.task;

import java.util.List;

/** A job that lays out its own stages. It needs a public constructor without arguments. */
public interface TaskJob {
  /** Runs on the client, before the job is submitted. */
  TaskGraph plan(Catalog catalog, List<String> arguments) throws Exception;
}
