# H74: a file that moved while it was awaited never showed in its new folder

**Found by.** The simulator, `crowded` 400056513 and 400294931 on `b28c07e`.

**Seen.** After a restore, one workstation had a file or folder at neither its old name nor its new one, until it next listed the new folder.

**Cause.** When the hub says that an awaited file is back, the mirror takes no news of it from before that answer, and lists its folder again. If the feed or a listing was behind the answer,
the news of a move was dropped, and only the old folder was listed.

**Fix.** Such news has the folder that it names listed again too (`drive/src/recovery/awaiting.rs`).

**Test.** `restored_faults::seen::h74_*`, which was seen to fail.

**Cost.** A few more listings after a restore.
