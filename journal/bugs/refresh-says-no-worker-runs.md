# A refresh said that no worker runs, after workers had listed its files

**Found by** a tester of 0.5.0, a model that wrote none of the code.

**How it showed.** A refresh of over 50,000 unchanged files ran a job to list them, and then said that no worker runs.

**Cause.** Only a listing can show that nothing has changed, and workers make the large ones. The message and the manual overlooked that.

**Fix.** Both were wrong, and now say what happens: nothing is computed, and a large listing takes workers. No test was added.

**Cost.** None.
