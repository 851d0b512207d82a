package dev.mayfly.platform.dispatch;

/**
 * The platform's name for a sandbox. The host makes the process when it first hears the name, and
 * again if the process has died, so the two need not agree on what is warm.
 *
 * @param number counts sandboxes as they are made, for choices that must follow from the seed
 */
record SandboxName(String id, Host host, long number) {}
