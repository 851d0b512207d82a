/** Commands that move data in and out of storage. */
package dev.mayfly.cli.files;
