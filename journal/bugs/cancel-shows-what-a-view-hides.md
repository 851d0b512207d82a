# The answer to a cancel showed what a view hides

**Found by** the tester of rights, a model that wrote none of the code.

**How it showed.** Cancelling a failed job that had kept its work returned its whole status, with `Cannot cast 'SSN-222-HIDDEN' to BIGINT`
and the hidden tables' names.

**Cause.** Each route had to remember to call `Secrecy`, and five did not.

**Fix.** `Api` passes every answer of the leader through `Secrecy.shown`, which goes by the answer's type. Lists and totals hand over their
jobs before they sort or add them, since an order by cost would tell of the costs.

**Test.** `HiddenValuesTest.noAnswerDependsOnAHiddenValue` sends 29 statements, and every job route that a token opens, about two sets of
tables that differ only in hidden values. It requires equal answers.

**Cost.** None.
