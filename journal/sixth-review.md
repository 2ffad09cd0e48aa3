# A review of the tests that changed with the later fixes of release 2

The reviewer is a language model that wrote none of the changes. It read the tests, checkers and lab helpers that lost or changed a line between 49c80f18 and a9cf9c8b, inline tests included, and the changes to the README and the manual.
It built and ran nothing, so every finding comes from reading. A change counts as *ordered* if the list of bugs for this release asks for its new outcome. The second table is taken unchanged from two earlier reviews.

Seven changes are weaker than they were, and two new tests can pass without their main assertion. `.config` is untouched, and `audit` only gains cases.

## The tests

| Test | Change | Verdict |
|---|---|---|
| `s3::one_changed_byte_*` | An uncounted edit comes first. The counted one may no longer read every block | **Weaker (1)** for the first edit, and stricter for the second |
| `keeping::usage::assert_recount_agrees` | It excuses a content that the ledger says is counted in another file | **Weaker (2)** |
| `readiness::lose_every_block`, and both `d75_*` tests that use it | The store is killed first, and also loses its note of its latest blocks | **Weaker (3)** in its fault. Every assertion stands |
| `huge_files::a_verify_that_was_stopped_*` | Only GETs are compared, and not all requests for blocks | **Weaker (4)** |
| `ephemeral::y1_a_close_*` | It is new, but 2089c139 took its three shell cases out | **Weaker (5)** than its first form |
| `takeover::unnoticed::y26_*` | It is new, and returns early after a slow write | **It can pass unjudged (8)** |
| The hub's `w56_z148_*` | It is new, and accepts any outcome after ten seconds | **It can pass unjudged (9)** |
| `huge_files::assert_edits_are_not_read_back` | Repeats count across all rounds. It wants 48 blocks read in all, and not 32 in each round | The limit on repeats is stricter. The lower count is ordered (U14) |
| `discarded::k1_an_edit_of_the_same_line_*` | The edit still commits, and now gives a quiet notice | It is ordered (K1), and exact |
| The inline tests of `undoing.rs` | Four answers change from `None` to `Unknown` | They are ordered (K1), and exact. Each silence became a quiet notice, and no conflict became a commit |
| `undoing.rs`, the former `known_bug_z73_*` | Its case is among 24, and must conflict | It is stricter. Its honest cases do not check for a notice |
| The former `known_bug_` tests of Y3, Y21, U4 and W86 | They want the right outcome | They are stricter |
| `y18_*`, `z80_z84_*` and `z81_*` of `import` | Three moved to `import/wholes.rs`, and one within its file | They are as strict. Their bodies are unchanged |
| `locks::office::interleavings` | A plan replaces the flags, and three tests are added | The six former tests are as strict, with the same seeds and draws. The new ones never move a lock file's subject, and no holder saves after its restart |
| The simulator's excuse for publishers | It loses every ending in the same folder that does not end in a digit | It is stricter (X2). It newly excuses `f~` in another folder, which no workload was seen to make. It still excuses `f_old2`, which the rule refuses |
| The simulator's `max_bound` | It lowers the ledger's bounds too, and 40 seeds of each scenario use it | It is stricter. No other excuse has changed |
| `publishing::x2_a_copy_*` | It gains two endings | It is stricter |
| `rushes lab down` | It aborts each mount's connection | It only cleans up. A kill of every process can still hang programs (Z2), and no `known_bug_` test shows that |
| `users::k1_*`, `keeping.rs`, `backup.rs`, the lab's calendar, and the inline tests of the cache, the feed, the record and the anchor | They follow an interface | They are as strict |
| `audit` | It gains a disaster and drills | It is stricter |

These rows cover the tests of leaks and of restarts. The first two are items 6 and 7 below.

| Test | Change | Verdict |
|---|---|---|
| Ledger, `leaks::random::all_that_an_outsider_can_reach_was_put_in_their_project_on_purpose`: the checker | It was rewritten. It also follows names, attributes, snapshots and notices, and a move now shares only what its mover could see when it was queued. | It is stricter, with one blind spot. It now flags only what a step made, so a leak of the three files that set-up puts in the closed project, or of their first content, would pass. |
| The same test: the workload | It draws more kinds of step, half of them in each run, so its 120 seeds tell other stories. A desk's move of a file now arrives before that desk's later changes. A folder's move between projects arrives at once four times in five. | It is wider overall, and weaker in one respect. Changes that do not name their projects, as release 1 queued them, ran on 120 seeds in any order. They now run on 30, and never with a late move of a folder between projects. |
| Drive, `leaks::random_work_shows_an_outsider_only_what_was_put_in_his_project` | It also moves files between folders, so its seeds tell other stories. The outsider's rights come from the hub, and a deletion is skipped if its folder cannot be listed. | It is as strict: its assertions are unchanged. |
| Ledger, `leaks::queued`, a helper | Each queued change now names its projects, as the drive's do. | It is as strict for this release. The fixed cases that use it no longer exercise release 1's queues, which only the 30 random seeds above now do through it. |
| Ledger, `keeping::known_bug_z69_*` | It was removed with the fix, and `keeping::strays::z69_*` took its place. | It is stricter: retention is checked for both projects, and so is the purge. |
| Drive, `own_view::v2_a_refused_move_does_not_put_a_folder_inside_itself` | The queued save is now expected under `y (unsent…)`, and the colleague's file at `y`. | It is as strict, and the list of bugs orders it: by Y5, a folder with work in it hides no other. |
| `restarting::handover::saves_in_every_style_*`, and the station's helper | The process is replaced before every open, write, close, rename and unlink, with files open, and not only between a save's steps | It is stricter. A refused restart is skipped in silence, but only an open file can refuse one, so every former restart still happens. Nothing counts the new ones |
| `paths::c13_c22_*`, `racing::w16_*`, `lone_writer::o47_*` | Each body became a function that a new test with restarts shares | They are as strict. Their seeds, numbers of seeds and assertions are the same |
| `takeover::w124_*` | Its body is shared with the new `z86_*` | It is as strict, and still locks its page |
| The launcher's `only_the_third_crash_*` | The third crash is followed by a last worker, and then by a fresh mount | It follows from W124 and Z86, and is exact |
| `rushes lab kill` | It aborts the connection only if the worker has not ended in time, and then still fails | It is stricter. That is what the last review asked for in its item 6, and `z2_*` now tests the hang |
| `old_kernels`, `databases/pause.c` | A helper was split, and a new point to pause was added | They are as strict |

## What is weaker, and how to make it strict again

1. **Nothing counts the first edit of a huge file.** That is the edit whose inherited blocks are now read. It could wait for 400 lookups before its commit, read each block many times, or upload the file again. Put both edits through the proxy's count. Give the first the former limits: eight lookups to commit, one GET for each block, and eight other requests. Keep the present limits for the second.
2. **The recount takes the ledger's word that bytes are counted elsewhere.** `has_copy` is true if any other file has any expired version, whatever its content or project. With that bit set, even a live file's current version may go uncounted. Have the test record the source and content of each kept side and each restore from a snapshot, and allow the bit only for those, within one project. Assert also that a live file's current version is always counted.
3. **No test has a pin or warming go on past blocks whose loss the store has noticed.** That is now what the former fault leads to. The change is fair for automatic warming, where `sync --archived` rightly fails (E12), but the test of `pin` and `warm` was changed with it. Run both tests with the note and without it. With the note, want `sync --archived` to fail and name the lost files, and keep every other assertion.
4. **A resumed verify may now make any request but a GET.** It could look up all the blocks that it had already checked. Wait until the restarted store has looked up its latest blocks, discard those requests, and compare `blocks_asked_for()` with `deleted` as before.
5. **A shell's `close` no longer has to wait out an outage.** The first form wanted that of `printf > f`, `printf >> f` and `exec 3>&-`, and checked their bytes after the node had gone. It was dropped so that `echo x > f && sync f` can fail, as K2 orders. So this is an open bug (Y1), though no worse than at 49c80f18. Only the first case has a `known_bug_` test. Give the other two one each. Each should want a failure, or else its bytes at the hub.
6. **The ledger's checker of leaks ignores what set-up made.** A leak of the closed project's first three files, or of their first content, would pass. Add their names and contents to `made` at the start.
7. **Release 1's queues get less random testing.** They ran on 120 seeds in any order, and now run on 30, with no late move of a folder between projects. Give them 120 seeds and late moves again, and run the fixed cases of `leaks::queued` in both forms. Keep any seed that then fails as a `known_bug_` test.

## New tests that can pass unjudged

8. **`y26_*` skips its follower's check if one frame took over 400 ms.** A restart that wrongly packs or stalls the recorder can cause that very delay, and so hide its own bug. Only the refusal is then asserted. Excuse only a slow frame that ended before the restart was asked for. Then begin a new recording, and fail if none could be judged.
9. **`w56_z148_*` asserts nothing about its four outcomes after half a lease.** A holder that is refused its own lock then passes too. Assert first that the answer came within the lease, and then that `is_granted == reclaims_lock`. Better still, hold the hub's clock still.

A search for early returns and for tests without assertions found no others. `z2_*` and `w87_a_write_waits_*` judge by their calls' errors, and the second never reads its file back.

## The promises narrowed

The list of bugs does not order these narrowings.

- **A waiting call gives EIO after 30 seconds (P238, P241).** An exit now waits out any outage or hold, and cannot be killed. After those 30 seconds a shell on an ephemeral node can open nothing to write.
- **An accepted offline save commits (P2, P171, P258).** The known issue covered only a copy on a virtual machine that was put back with its memory. It now covers edits, and any disk that is put back, after `purge --now`. One such copy used to be refused and is now stranded, though E19 wants it to commit.
- **An outdated save conflicts (P18).** One that only extends a line which a colleague added, or changes one word of a long one, now commits with a notice. That serves K1's honest edits, but the list also says that no fix turns a conflict into a commit.
- **A save on the newest version never conflicts (P22).** It now does if it deletes all that a colleague added and also edits elsewhere (Z124), or follows a reload just before a crash (Z108).
- **People publish in turns (P230, P235).** That no longer covers any ending but a number, or what rsync moves aside. X2 names only backups' names. `pip install -U --target` conflicts (Z125).
- **A moved snapshot can be restored (P176, P290).** If any file in it is hidden from its new project's people, nobody can now restore it. A file that has lost its name is hidden too.
- **Folders of one name merge (P25).** They do not if one is a project that has been granted to someone.
- **Watchers get a local change's events (P145, P194).** They may hear a change twice across a restart, where they used to miss some.

New or wider known issues also cut into standing promises.

- A deleted file can follow its folder into another project, whose members can read it (P90; Z204, Z205, Z207). Queued work can be stranded when a whole project moves (P2; Z202).
- An offline lock can get a second holder for some seconds after a start, and not half a second (P218; Y30).
- Unsynced stores through a mapping are lost untold if the launcher is killed (P11, P200; Z86).
- The simulator finds work replaced with only a notice in 8 of 280,000 runs, and they are not mended. It was 2 of 294,250, both mended (P3; O180).
- A resource fork is a save by itself with `--wait-for-hub`, and can be empty for a moment (P279; O140).
- `import` makes conflicts when folders swap or reuse names (P249; Z153, Z184).
- `usage` counts trash that stayed in another project, and one of two swapped files twice (P178; Z128, T72).
- A restore on a machine with only a later release upgrades the studio (P206; Z146). A restore of a folder can bring an empty file back before its frames (P37; Z41).

These narrowings are ordered, or follow from an ordered fix.

- `sync --archived` no longer has inherited blocks read if the store has read them in the last day (P161; U14).
- An honest edit that does not show a colleague's changes gives them a quiet notice, where nobody was told (P256; K1).
- A move to a project with other readers shares only what its mover had, so the file's history may stay behind (P29; Y4).
- Renaming half of a killed program's new file over another gives EACCES (P7; Z25). Over SMB, a rename or deletion under the wrong case is refused (Y20).
- A log that has lost its end needs `--accept-loss` to be restored without its stores (P152; K5).

## What came of it

Item 9 now asserts each outcome, however long the test has taken. The other eight stand, and so do the narrowings.
