package dev.mayfly.platform.host;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * How a host agent is set up.
 *
 * @param slots how many invocations it takes at once
 * @param startsAtOnce how many processes may be starting up, or 0 for no limit
 * @param command the worker's command line, in which {@code {tmp}} stands for its own folder, and
 *     {@code {memory}} for its megabytes
 * @param environment the agent's variables, of which workers get a chosen few
 */
public record HostSettings(
    String name,
    Path folder,
    int slots,
    int startsAtOnce,
    List<String> command,
    Map<String, String> environment) {}
