# A ROW of sixty fields could be declared, but not written or selected

**Found by** a tester of stress, a model.

**How it showed.** After one `ADD COLUMN` of such a row, every write to the table and `SELECT *` failed with
"columns[1].type is over 1000 characters".

**Cause.** The scheduler gave a column's type and name the limit of any other name. The planner allows 20,000 and 1,024
characters.

**Fix.** The scheduler has the planner's limits. All of an output's types together may have ten million characters,
which was the most before too.

**Test.** `SubmittedPlansTest`.

**Cost.** None.
