# O20: a save erased a colleague's mode and attributes

**Seen.** An offline overwrite undid a colleague's `chmod +x` and removed their tag.

**Cause.** A save carried all the attributes that its draft had when it was opened.

**Fix.** A save also says which attributes it saw. On a current base, the hub keeps each that has changed since,
unless the saver changed it too. An open file takes in the changes that its workstation hears of.

**Tests.** `o20_*` in `crates/drive/tests/rules/racing_names.rs`.

**Cost.** `Submission::attributes_seen`, which sends a file's extended attributes twice.
