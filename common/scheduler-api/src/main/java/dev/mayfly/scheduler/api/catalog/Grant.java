package dev.mayfly.scheduler.api.catalog;

/**
 * One privilege of one user or role on an entry.
 *
 * @param grantOption whether the grantee may pass it on
 */
public record Grant(String grantee, Privilege privilege, boolean grantOption) {}
