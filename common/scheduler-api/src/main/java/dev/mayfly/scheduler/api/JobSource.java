package dev.mayfly.scheduler.api;

/**
 * A job's query, or its class and arguments, for people to read. Empty if its client sent none.
 *
 * @param cut whether it was too long to keep whole
 */
public record JobSource(String text, boolean cut) {}
