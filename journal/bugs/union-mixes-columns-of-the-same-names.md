# Dataflow.union mixed columns that came in another order

**Found by** a tester, a model, who gave it as a lead.

**How it showed.** The union of `(a, b)` with `(b, a)` put values of `b` under `a`.

**Cause.** Columns go by their places, though the rest of the API goes by names.

**Fix.** A name that both sides have must be in the same place. Matching by name was the other way, but would silently
change a job that swaps the ends of edges on purpose.

**Test.** `TermsTest.aUnionRefusesANameInTwoPlaces`.

**Cost.** Such a job must rename its columns.
