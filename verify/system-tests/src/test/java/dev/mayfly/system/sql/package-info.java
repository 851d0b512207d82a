/** SQL on a real cluster. */
package dev.mayfly.system.sql;
