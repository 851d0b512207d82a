package dev.mayfly.scheduler.api.catalog;

/**
 * A key under which the whole catalog commits at most once, whoever sends it.
 *
 * @param statementHash identifies the statement, with its parameters, schema and time zone
 */
public record CommitKey(String key, String statementHash) {}
