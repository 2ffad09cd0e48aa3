# T4: `import --overwrite` replaced a colleague's edit in silence

**Seen.** The colleague's version went to history, and nobody was told.

**Cause.** The import opened the file so as to pass for having read it.

**Fix.** It tells the workstation that the user has ordered the file replaced. That user's base at the name is dropped, so the
save is an unread replacement, whose author is told. Merely leaving the open out would have frozen each such file in a conflict.

**Test.** `truthful::import_tells_the_author_*`.

**Cost.** One call to the workstation for each file replaced.

**A refused rename.** The base was dropped when the order was given. If the rename then failed, as in a colleague's reservation, the
user's next `cp` of an old copy replaced the colleague's version with only a notice. The order now names the copy, and takes effect
inside its rename. Test: `truthful::importing::an_overwrite_that_is_refused_*`.
