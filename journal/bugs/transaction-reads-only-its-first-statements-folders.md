# A transaction's later statements read only the folders that its first one needed

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was the planner.

**How it showed.** After an `INSERT` of one day of an external table, a `DELETE ... WHERE id NOT IN (SELECT id FROM
events)` in the same transaction left 24 of 1,440 rows. It should have deleted none. The table had to have over 1,000
files, or be a folder of outputs.

**Cause.** `Listings` lists a location once for a job, and was told the needed folders one plan at a time. That was
sound while a job's plans were all ways to compute one result. Transactions then put several results into a job.

Two other objects made the same assumption. `LenientTables` set aside a record in every statement if a column that any
of them read was bad, and all shared one limit. `Previews` respelled the nested values of every statement if any of them
looked into JSON, so a copied date became a timestamp.

**Fix.** `Listings.start` takes all of a job's plans, and lists the folders that any needs. A listing for each statement
would also have been right, but two statements could then have seen different files. Each statement has its own
`Previews` and `LenientTables`, and its own count of bad records. The other shared maps, in `Scans`, `Sizes` and
`CatalogReader`, have keys that hold all that their values depend on.

Three things still belong to the job. A JSON key counts as found if any statement finds it, and all must agree on a
column's unit. In a large table whose files disagree on a nested field's type, the sample that settles its spelling
comes from the folders of all the statements, as in a small table it comes from all folders.

**Test.** `RandomTransactionsTest` runs seeded statements together and apart. It found all three faults before the fix.
Its first version missed the folders although it had 1,600 files, because the store in memory never abridges a listing.
It now has a catalog that leaves out every folder that it may.

**Cost.** A bad record that two statements leave out is counted twice, as it is if they run apart.
