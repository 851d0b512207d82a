/** What a user of the {@code mayfly} script sees. */
package dev.mayfly.system.commands;
