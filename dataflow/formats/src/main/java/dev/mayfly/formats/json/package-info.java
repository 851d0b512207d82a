/** JSON Lines: one object a line, with keys matched to columns by name. */
package dev.mayfly.formats.json;
