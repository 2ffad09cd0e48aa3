# T4: `import --overwrite` replaced a colleague's edit in silence

**Seen.** The colleague's version went to history, and nobody was told.

**Cause.** The import opened the file so as to pass for having read it.

**Fix.** It tells the workstation that the user has ordered the file replaced. That user's base at the name is dropped, so the
save is an unread replacement, whose author is told. Merely leaving the open out would have frozen each such file in a conflict.

**Test.** `truthful::import_tells_the_author_*`.

**Cost.** One call to the workstation for each file replaced.
