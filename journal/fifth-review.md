# A review of the tests that release 2 changed

The reviewer is a language model that wrote none of the changes. It read every test, checker and test setting that lost or changed a line between 85c44137 and 39b6ea5e, inline tests included, and the changes to the README and the manual.
It built and ran nothing, so every finding comes from reading. A change counts as *ordered* if the list of bugs for this release asks for its new outcome.

Eight changes are weaker than that list allows. No seed or number of seeds was changed, and `audit` and `.config` are untouched.

## The tests

| Test | Change | Verdict |
|---|---|---|
| `s3::one_changed_byte_*` | Requests after the last new lookup are counted apart | **Weaker (1)** |
| `stores::huge_files::*` | Only reads that repeat within one round count | **Weaker (2)** |
| `vacated::a_program_that_finds_*` | The outdated file moves within its project | **Weaker (3)** |
| `takeover::w124_*` | It wants kept stores and SIGBUS, but no longer locks its page | **Weaker (4)** |
| `smb::clients::u13_*` | It wants the commit, but has lost its upload limit | **Weaker (5)** |
| `rushes lab kill` | It aborts the killed mount's connection | **Weaker (6)** |
| The ledger's two `c14_*` tests of twins | They accept any verdict for the second creation | **Weaker (7)** |
| Three `ephemeral` tests | A node expires after five minutes, and not five seconds | **Weaker (8)** |
| `backup::guarded::b4_*` | The store forgets its last segment too | It is as strict, but its former case has no test |
| `import::m1_*`, `scripts/checks/importing.py` | They pass `--confirm-deletions` | It is ordered (Y15), but the default has no test |
| Three tests without conditional writes | They pass `--accept-no-fencing` | It is ordered (U8), but the refusal has no test |
| `in_turns::blender_*` | It wants a quiet notice, and not silence | It is ordered (K1), and exact |
| `in_turns::c26_an_old_copy_*`, `discarded::*` | Notices become conflicts, and honest saves are added | They are stricter |
| `limit_u14_*`, now `u14_*` | The rot must be mended | It is stricter |
| `gateway::people_are_added_*` | Without the hub, `remove` exits 1 and says why | It follows from Y10, and keeps every other check |
| `waiting_for_hub::f2_*`, `f3_*` | They want EIO after 30 seconds | It is ordered (K2). A new leader counts as a restart |
| `takeover::w118_*`, `a_copy_whose_source_*` | A conflict is accepted, and the restart is refused | Both are ordered (W124, K13) |
| `takeover::the_third_crash_*`, `import::x3_*`, `snapshots::a40_*`, `e36_*`, `w86_*` | They check more | They are stricter |
| The former `known_bug_` tests of O119, O121, O157, O177 and U9 | They want the right outcome | They are stricter. O157's conflict is ordered |
| `loading::o100_*` | Only its name has changed | It is as strict. It still wants only a notice, as its user never had the file |
| `duplicates::*`, `publishing::*`, `mixtures::x1_*`, `pipelines::n9_*`, `a38_*`, `salvage::u19_*`, `projects::n8_*` | They have new outcomes | They are ordered (Y14, X2, X1, Y20, A38, U19, Y12) |
| `desks::a_change_shows_*` | A deletion shows after two seconds | It follows from Y32 |
| `truthful::import_tells_*` | Its two edits differ | It is as strict. A repeated edit is now K1's case |
| The inline tests of `undoing.rs` | Yes and no become grades | They are as strict. Each former yes gives at least a notice |
| Office locks, `released::*`, the other helpers, and the lab's wait for offices | They gain cases, or follow an interface | They are as strict |
| The simulator's excuse for publishers | It loses backups that end in `~`, and gains reading back one's own write | Both are ordered (X2, Y19). No other excuse has changed |

## What is weaker, and how to make it strict again

1. **The S3 test no longer bounds what follows the lookups.** It allowed eight other requests for blocks. Now any number of any kind may follow, so uploading the whole file again would pass. Exempt only one GET for each of the file's blocks, and keep the limit of eight for the rest.
2. **The huge files' tests assume that `sync --archived` reads every block in each round.** Nothing asserts that. If it ever skips blocks that were lately read, a save that reads its edits back will pass. Assert that each round reads all the file's blocks, or count the saves' reads before the command runs.
3. **No save style is tried on an outdated file that has moved to another project.** Y4 changes that outcome, and does not remove the case. Only a handmade operation in the ledger's tests covers it. Put it back, and want a conflict whose only side is the save.
4. **The mapping may get SIGBUS only because Linux dropped its page.** The former test locked the page for that reason, and it was a store to that page that got lost. Lock it again, and store as soon as the crash is over.
5. **The SMB test can pass without its fix,** if the upload ends before the kill. Limit the upload again, or pause the hub and check that the client waits.
6. **The lab ends a hang that users still get.** The programs of a killed mount can hang until its next start (Z2), and no test that kills a mount can now see that. Abort only to clean up after the hang has been recorded, and give Z2 a test that is expected to fail.
7. **The twins' tests no longer check what the sender is told.** Have `create_again` assert `Committed` or `Conflict`, as the helpers that it replaced did.
8. **The longer expiry was not ordered.** Only the new test that pauses the hub has a use for it. No assertion is lost, but a healthy node that expired wrongly could have failed the older three. Give them five seconds again.

A search found no test in the repository for three new behaviours. They are a store that keeps its last segment when the bucket loses it, an import that leaves and names a plainly deleted file, and a store that refuses a bucket which cannot fence.
The simulator has a new `max_bound`, but nothing lowers it.

## The promises narrowed

The list of bugs does not name these narrowings.

- **An edit follows a colleague's rename.** It no longer follows into a project that has any reader whom its own has not. The save stays at the old path with a notice, and a queued rename or attribute is refused. That serves the rule that nothing leaves a project, but `docs/saves.md` still promises the following without exception.
- **An owner is told when their work is replaced.** The manual now says that they may not be, if the save changes the very lines that they did. The README's limits still say that they are told. The known issues also promise a notice when both saves share a change such as a date, but the comparison takes that for honest, so none comes after the saver's own load.
- **A save on the newest version never conflicts.** An honest edit of only the lines that a colleague added now conflicts, if it was copied out and back or its program once had the older version. The list wants an honest edit of the same line to commit.
- **Visited folders can be changed offline.** Copying a partly cached file now gives EIO after any start without the hub, and not only after a week.
- **Restoring a snapshot trashes everything else.** It now leaves lock files, and fails.
- **Nobody sees half a file.** On a gateway that waits for the hub, half of an interrupted replacement is now the version for a moment.

New known issues also cut into standing promises. Half of a killed program's new file can replace a whole one by a rename (Z25). A killed mount's programs can hang (Z2).
What was deleted before its folder moved expires, and is purged, with the wrong project (Z69). An offline lock can get a second holder just after a start (Y30).

These narrowings are ordered, or follow from an ordered fix.

- A waiting node gives EIO after 30 seconds, where it used to work offline. A new studio's workstations are offline until its first store runs.
- An edit at a name that looks temporary conflicts, and does not follow a rename. Undoing all of a colleague's change by hand can conflict too.
- The author of an equal new file can go on from it only after seeing the other's. Publishing in turns no longer covers a move to a backup's name, unless that is a number.
- A lock excuses a write in place only after a read through that handle. A link to a lock's name is refused.
- An import trashes nothing unasked but its own markers, and refuses a closed source that its user owns.
- A reader of a replaced queued save, or of `/.rushes-office`, refuses a restart. A rename or a deletion shows in that folder after two seconds.
- A kept folder whose place is unknown takes no new names. What was deleted from a moved folder shows only to those who have both projects.
- A new bucket without conditional writes needs a flag, passthrough needs a group, and `gateway remove` exits 1 without the hub.
- Honest turns in a format that cannot be compared, such as Blender's, give a quiet notice.

## What came of it

Items 1 to 5, 7 and 8 were then made strict as proposed, and nobody has reviewed those edits. Item 6 stands. The three behaviours without a test now have `true_end::k5_*`, `catching_up::y15_*` and `used_buckets::u8_*`, which had been held back for their hundred runs.
The manual now states the first two narrowings. None of the six that the list does not name has been undone.
