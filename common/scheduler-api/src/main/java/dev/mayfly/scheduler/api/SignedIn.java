package dev.mayfly.scheduler.api;

import java.util.List;

/**
 * Whose token a request carried, and where else it is good.
 *
 * @param members the API of every member
 */
public record SignedIn(String name, boolean admin, List<String> members) {}
