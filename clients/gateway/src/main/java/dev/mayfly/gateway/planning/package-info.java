/** The processes in which statements are planned, and which are killed if one takes too much. */
package dev.mayfly.gateway.planning;
