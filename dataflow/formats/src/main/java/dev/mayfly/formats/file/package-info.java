/** What every format shares: a file's kind, the part of it that a task owns, and its bytes. */
package dev.mayfly.formats.file;
