# A few users could fill the catalog

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** Once sixteen users had each taken all that they might, nobody else could create a table.

**Cause.** Each may take half of the room that is left.

**Fix.** A fifth more lies beyond each bound, and only a user who holds at most a hundredth of that may use it. So it takes a hundred more users to stop a small one.
A fixed share would be 25 entries for each of 2,000 users, which one dbt project exceeds. A smaller fraction, or a reserve within the bound, would refuse catalogs that 0.5.0 allowed.

**Test.** `CommitsTest.sixteenUsersCannotFillItEither`, which was marked as failing before.

**Cost.** It needs level 6. The catalog may reach 60,000 entries and 19.2 MiB, and a record of the log holds 32 MiB. A user with over 100 entries still finds no room in a full catalog, which the end of that test marks.
