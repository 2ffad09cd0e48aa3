# O178: a repeated rename made a backup of unread work

**Found by** an independent test of the core.

**Showed.** Ann's late `mv f f.old` took Bob's newer version along. A second desk made the same rename. Ann's `rm f.old` then deleted his work unread and untold.

**Cause.** The second move changed nothing, so it told nobody, but it still recorded the version that it named as a backup. Backups go without a word.

**Fix.** From the seventh edition of the rules, a move whose file is already there records nothing.

**Test.** `o178_a_second_rename_to_a_backups_name_makes_no_backup_of_unread_work`.
