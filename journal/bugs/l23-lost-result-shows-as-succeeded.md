# While storage was silent, `wait` reported success with no warning

**Found by.** The tester of recorded bugs, a model that wrote none of the code.

**How it showed.** The store was stopped and taken back to a backup. `wait` named a manifest that no longer existed.

**Cause.** A status rests on the last check while storage does not answer, and the command did not say so.

**Fix.** `wait` warns that storage could not confirm the result. The cluster cannot know of the loss until storage
answers.

A repeat of an output's key warns in the same way, and Python raises that as a warning.

**Test.** `LostHistoryTest.waitWarnsWhileStorageCannotConfirmAResult`, and `test_wait_warns_while_storage_cannot_confirm_a_result` in Python.

**Cost.** One more request.
