/**
 * What clients, schedulers and workers must agree on beyond the generated messages in {@code
 * dev.mayfly.proto}: framing, tickets, limits and the layout of the bucket. Opens no socket or
 * file.
 */
package dev.mayfly.protocol;
