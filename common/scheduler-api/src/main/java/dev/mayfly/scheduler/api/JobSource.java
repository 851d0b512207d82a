package dev.mayfly.scheduler.api;

/**
 * What a job's client has said of it.
 *
 * @param text its query, or its class and arguments, for people to read. It may be empty
 * @param cut whether that was too long to keep whole
 * @param recipe {@link StatementTry#recipe} in Base64, or nothing
 */
public record JobSource(String text, boolean cut, String recipe) {}
