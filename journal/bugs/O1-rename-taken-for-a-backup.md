# O1: a save by renaming was taken for a backup

**Seen.** `mv scene.new scene.json`, and then a new `scene.new`, replaced a colleague's save unchecked, or was
dropped. From `cut.lock` the bytes were in no history at all.

**Cause.** Any two names with one stem made a backup. The drive then chose the base itself, and the hub dropped a
backup that lost, on the drive's word that its content was kept.

**Fix.** Only the forms in `Name::is_backup_of`, in one folder, claim to be backups, and the drive sends their
ordinary base. The hub records which version at a name was made as a backup, and of what, and overrides the base
only over that. It leaves a backup out only after finding its content in the original's history, and the author is
told. A scratch file that others may have written is saved at its new name, not moved, since a move would carry
their content or be refused.

**Tests.** `o1_*` in `crates/drive/tests/rules/sibling_names.rs`; `a_backup_never_makes_a_conflict` in the ledger's.

**Tried.** Marking whatever a move brought to the backup's name. A slow rename can carry a colleague's newer save
there, and the simulator showed the next backup burying it. Only the version that the mover saw is marked.

**Cost.** One hub row for each backup's name, and `Put::backup_of`. Of two backups that race, the later now wins; it
was left out. A backup with an unlisted ending is an ordinary file, and can conflict.

**A file with a lock's name** that was made and deleted unsent left no trace either, if it was small or its writer deleted it. It was taken
back because, sent as it was made, a lock that is over would conflict with a colleague's. Now each save with content goes as `SaveKind::Trashed`,
which the hub puts straight in the trash, whatever has the name. The test is `o1_a_file_with_a_locks_name_*`. The cost is a file in the trash
for each lock with content that is made offline or in a reservation, as there already was online.
