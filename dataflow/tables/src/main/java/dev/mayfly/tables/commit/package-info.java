/** The commit stage, which checks a write for conflicts and makes the table's next metadata. */
package dev.mayfly.tables.commit;
