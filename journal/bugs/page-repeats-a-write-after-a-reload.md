# The page repeated a write after a reload, and reported an edited text as run

**Found by** a model that tried the page in a browser as a new user would.

**How it showed.** After an `INSERT` had succeeded, a reload and Run committed it again with no question, and without the session's key. If the text was edited while a write ran, a reload showed that write's outcome under the new text.

**Cause.** The tab kept the draft and the place of an open write, but neither which text had run nor the session.

**Fix.** It keeps both until the user signs out. The question now depends only on whether the text is that of the last write, so typing it again asks too. An outcome quotes its statement if the text has changed.

**Test.** `AnalystsPageTest.aReloadForgetsNeitherTheLastWriteNorItsKey` and `aWriteThatIsFollowedAfterAReloadIsNotTakenForTheEditedText`.
