# O65: an outdated save replaced a colleague's edit through the link that they had left at its name

**Seen.** Ann's editor had loaded `f`. Bob edited it, and ran `mv f f_v2; ln -s f_v2 f`. Her save followed the link and committed at `f_v2`,
with only a notice to Bob.

**Found by.** An independent tester of real programs.

**Cause.** Bases go along with a rename that is made here, and not with a colleague's. So the editor seemed never to have known `f_v2`.

**Fix.** The bases of processes that had read or saved a file go along with a colleague's rename (`hub/readers.rs`). And a link that is made at once at
the old name no longer turns the rename into a copy.

**What failed.** The first fix carried only the guard's record, so a mere rename made an append and a save conflict. It also left out programs that had
only saved, and the prompt link. An independent tester found all three.

**Second fix.** That left a link to a backup's name, such as `f2`, or to a copy. Now the bases of processes at a name pass to the target of a link that a
colleague puts there (`hub/links.rs`). With O79's fix, that also covers a link that is pointed at another file.

**Tests.** `o65_*` in `unloaded`, `scripts` and `links`.

A link to a folder is [O91](O91-link-to-another-folder.md).
