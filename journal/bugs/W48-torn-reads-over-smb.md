# W48: over SMB, a read that met another's save got a cut file

**How it showed.** 31 of 990 `get`s that raced a `put` through the same gateway succeeded with an empty or cut file. Up to 3% more were refused.

**Found by.** An independent tester of real programs.

**Cause.** Samba finds a file with `O_PATH`, takes its size, and opens that descriptor again. Its writer took over the inode, so readers got the draft's size, or its bytes.
And if a version was superseded between the two steps, the second got ESTALE.

**Fix.** Such an inode keeps its former version for Samba's readers, in `stat` and in `open`, and the kernel caches no attributes of it (`volume/samba.rs`). The name is then led
to a new inode. Samba may also open a version that has just been superseded.

**Tried, on paper.** Giving the reader the newest version would not do: Samba reports the size that it took before the open.

**Mended.** An open was still refused once in 2,000. An unsent version's bytes go when it is committed, which can fall between the two steps. They are now held until ten seconds after the writer's release.

**Test.** `smb::w48_*`, which both failed before. The tester's race then gave no cut file and no refusal in 2,000.
