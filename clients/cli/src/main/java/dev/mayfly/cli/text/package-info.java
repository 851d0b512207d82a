/** What the command prints, and the one way to the terminal. */
package dev.mayfly.cli.text;
