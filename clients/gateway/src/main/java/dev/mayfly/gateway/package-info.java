/**
 * The process that runs SQL for users who have only a token, over Trino's client protocol. It keeps
 * nothing that a client needs, so any gateway can carry on for another.
 */
package dev.mayfly.gateway;
