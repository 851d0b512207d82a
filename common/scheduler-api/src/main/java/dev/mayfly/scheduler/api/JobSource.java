package dev.mayfly.scheduler.api;

/** A job's query, or its class and arguments, for people to read. Empty if its client sent none. */
public record JobSource(String text) {}
