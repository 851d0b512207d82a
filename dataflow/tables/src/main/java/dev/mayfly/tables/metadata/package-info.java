/** Reads and writes Iceberg's metadata with its library, and checks every byte that it reads. */
package dev.mayfly.tables.metadata;
