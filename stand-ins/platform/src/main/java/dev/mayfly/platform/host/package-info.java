/**
 * The host agent: it spawns worker processes, serves each the Lambda Runtime API, enforces the caps
 * and carries out faults. State belongs to the agent's one loop thread unless a class says
 * otherwise. Linux only.
 */
package dev.mayfly.platform.host;
