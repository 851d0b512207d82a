package dev.mayfly.sql;

/** Whose meaning SQL has where engines differ. A view stores its dialect by this name. */
public enum Dialect {
  MAYFLY,
  TRINO
}
