package dev.mayfly.platform.host;

import java.nio.file.Path;
import java.util.Map;

/**
 * How a host agent is set up.
 *
 * @param slots how many invocations it takes at once
 * @param startsAtOnce how many processes may be starting up, or 0 for no limit
 * @param environment the agent's variables, of which workers get a chosen few
 */
public record HostSettings(
    String name,
    Path folder,
    int slots,
    int startsAtOnce,
    Programs programs,
    Map<String, String> environment) {}
