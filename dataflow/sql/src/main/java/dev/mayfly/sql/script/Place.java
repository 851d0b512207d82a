package dev.mayfly.sql.script;

/** A place in a SQL file, for errors that are found after it has been read. */
@FunctionalInterface
public interface Place {
  SqlException error(SqlException.Code code, String problem);
}
