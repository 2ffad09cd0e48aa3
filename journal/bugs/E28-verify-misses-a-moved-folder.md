# E28: `admin verify` passed over a folder that was moved meanwhile

**Found by** an independent test of recovery.

**Showed.** It said "0 damaged" with a block missing.

**Cause.** It paged through the tree and the trash by name.

**Fix.** It goes by file id.

**Test.** `e28_no_move_or_restore_hides_a_file_from_a_listing_by_id`.

**Cost.** To verify one folder, the hub looks at every file's row.
