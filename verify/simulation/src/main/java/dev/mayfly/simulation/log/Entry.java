package dev.mayfly.simulation.log;

import dev.mayfly.proto.LogEntry;

/** A log entry. One with no records opens a term. */
public record Entry(long term, LogEntry body) {}
