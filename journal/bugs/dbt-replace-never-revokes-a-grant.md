# A user who was taken out of dbt's `grants` could still read

**Found by** a tester, a model that wrote none of the code, whose part was real use.

**How it showed.** With `on_table_exists: replace`, a model's `grants` changed from bob to cyd. The run succeeded, and
bob read the new rows.

**Cause.** A table that is replaced keeps its grants, while dbt-trino's `copy_grants` says that it has none, so dbt
revoked nothing. Reading the adapter showed two more gaps. It looks grants up under the model's name in its own letter
case, and it does not quote a user's name in `REVOKE`.

**Fix.** The example's macros say that grants are kept, look them up in lower case, and quote the name. Dropping grants
at a replace would have broken what the manual promises to every other client.

**Test.** `check_failed_runs` in `verify/examples/check.py`, with the real dbt. Its model is named `Granted`, and loses
a user, a user with a hyphen and `public`.

**Cost.** One query of the catalog for each model with `grants`. Each project must copy the macros.
