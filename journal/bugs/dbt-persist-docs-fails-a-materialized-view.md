# `persist_docs` failed a dbt materialized view

**Found by** a tester, a model that wrote none of the code, whose part was real use.

**How it showed.** Every run of one with a description failed with "COMMENT ON MATERIALIZED_VIEW is not supported".

**Cause.** dbt-trino writes its own name for the kind, with an underscore.

**Fix.** `COMMENT ON` takes that spelling.

**Test.** `DbtStatementsTest.aMaterializedViewTakesACommentInTheAdaptersSpelling`.

**Cost.** None.
