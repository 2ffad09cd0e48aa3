# D5: a damaged page dropped a save in silence

**Seen.** With the row count of one page lowered, 399 of 400 saves were sent, and all was called archived.

**Cause.** Each row had a checksum, but nothing said which rows there should be. Likewise, a wiped log looked unused.

**Fix.** The seal, the XOR of all rows' checksums and of the log's state, changes in each transaction. A start compares it, and
checks SQLite's structure. On damage it makes the database again from the sound rows, and sets the old one aside with the bytes
that nothing claims. An unused log has a mark.

**Test.** `damage_to_any_page_*` and `a_log_that_is_wiped_*` in the journal's `damage_tests`;
`queue_faults::a_save_whose_row_is_damaged_*`.

**Cost.** Queue format 4. A start reads the whole database, and a fold deletes each row before it writes it. Neither was
measured.
