# One user's views and waiting jobs made every GRANT freeze the scheduler

**Found by** the tester of rights, a model that wrote none of the code.

**How it showed.** With 190 waiting jobs whose view led to 60,000 references, each `GRANT` by anyone stopped the leader for 5 to 6 s.

**Cause.** Every running job was judged anew, and each walked all the views.

**Fix.** What lies behind a view does not depend on its reader. So `ViewRights` judges each view once for each state of the catalog, and all
jobs share that, also when a new leader inherits them. The one walk that is left for a job looks for the tables that it reads. It goes first
through the views that the job planned with, and gives up after 32,768 references in others.

Judging only after commits that take a right away would have passed the script, but the user can send a `REVOKE` himself.

**Test.** `RightsTest.manyReadersShareOneWalkThroughTheViews`.

**Cost.** The leader keeps the entries that it has judged until the next commit.
