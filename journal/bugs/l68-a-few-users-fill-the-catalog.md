# A few users can fill the catalog

This is **open**. **Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it shows.** Once sixteen users have each taken all that they may, nobody else can create a table.

**Cause.** Each may take half of the room that is left.

**What could mend it.** A fixed share would be 25 entries for each of 2,000 users, which one dbt project exceeds, and any smaller fraction refuses catalogs that 0.5.0 allowed.
So it takes a quota that an operator sets, which has not been built. An administrator can drop the tables.

**Test.** `CommitsTest.sixteenUsersCannotFillItEither` is marked as expected to fail.
