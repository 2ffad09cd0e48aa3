# D4: a very fragmented save stopped the mount for good

**Seen.** A save of 8 million pieces aborted the mount, and every later start and export failed.

**Cause.** A save's record is one row, which had no bound, and SQLite takes at most 1 GB.

**Fix.** A draft takes 2,097,152 pieces, and a write, hole or copy past that gets EFBIG. No record that is too large enters the
log. A start sets aside one that an earlier release logged, and passes over a draft that cannot be recovered.

**Test.** `a_draft_refuses_more_pieces_than_a_record_can_hold` in `staging`. The path for an earlier release's record has no
test, as it takes a gigabyte.

**Cost.** One to two million scattered writes between an open and its last close are refused. Earlier releases took up to four
times as many.
