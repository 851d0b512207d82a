/**
 * The {@code mayfly} command. {@link dev.mayfly.cli.Main} lists the subcommands and loads only the
 * one that is run. They parse options and print; the work is in the client and cluster modules.
 */
package dev.mayfly.cli;
