package dev.mayfly.scheduler.api.catalog;

/** What a grant allows. */
public enum Privilege {
  SELECT,
  INSERT,
  UPDATE,
  DELETE,
  /** Of a schema: to create entries in it. */
  CREATE,
  /** Of a role: to have its rights. */
  MEMBER
}
