# H81: one unreadable record in the bucket stopped every backup or restore

**Found by.** An independent tester of the promises, with injected errors and on btrfs. 87b3e4c does it too.

**Seen.** A bad sector under any manifest, register or record of the log made backups, `hub restore` or an override fail, though sound backups existed. The error named no object.

**Cause.** A record that failed its seal counted as damaged, but one that could not be read counted as a failure of the whole bucket.

**Fix.** An object that twice cannot be read, in a bucket that is otherwise well, is damaged too. The log names it.

**Found again** by an independent tester of that fix. A passing error had a sound backup, or the only record of a withdrawn right, written over. A slot whose manifest cannot be read is now passed over.
That tester then found that a backup made while several could not be read got a low number, and a restore passed it over. So backups fail, and say why, while more than one manifest cannot be read.

**Left.** For the register the fix is undone, since taking it for damaged let someone back in. A page that cannot be read fails a restore, keeps workstations out after an override, and stops withdrawals from being recorded.
The error names it. No number of reads tells a lasting fault from a passing one, so an admin must decide: remove the object, and repeat recent withdrawals.

**Tests.** `backup::restorable::h81_*`, of which the first was seen to fail, and `known_bug_h81_*`.

**Cost.** If a manifest or a record of the log cannot be read during a restore, that takes an older state, and warns.

**Since [the log is in the bucket](../one-way-to-recover.md).** Closed. The bucket holds no registers, backups are ordered by segment and not by number, and a restore falls back on an older backup and the log. An unreadable segment after the newest backup still needs `--accept-loss`. Tests: `h81_*`.
