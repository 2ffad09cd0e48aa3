# H81: one unreadable record in the bucket stopped every backup or restore

**Found by.** An independent tester of the promises, with injected errors and on btrfs. 87b3e4c does it too.

**Seen.** A bad sector under any manifest, register or record of the log made backups, `hub restore` or an override fail, though sound backups existed. The error named no object.

**Cause.** A record that failed its seal counted as damaged, but one that could not be read counted as a failure of the whole bucket.

**Fix.** An object that twice cannot be read, in a bucket that is otherwise well, is damaged too. The log names it.

**Test.** `backup::restorable::h81_*`, which was seen to fail.

**Cost.** A fault of one object that outlasts both reads and then passes is taken for damage: a restore may use an older backup, or miss a page of the register.
