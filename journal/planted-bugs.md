# Planted bugs

A test that has only ever passed may assert nothing. So each case of saving (S), conflict (C),
reading (R), reservations and locks (L) and names (N) was broken on purpose, and its tests through
real mounts were watched. A test's name starts with its case.

The 119 bugs went into one scratch copy of `dbe25ac`, each behind its own value of an environment
variable, so that one build served them all. With none switched on, the same tests passed. The
tests now catch 118. Four more were planted later, for tests written with their fixes, and were caught.

## What the tests first missed

Reading each test against its case found the first group, and the bugs confirmed it: the older tests
stayed green, and only the new one went red. The second group was found by a bug that nothing caught.

| Case | Missed | Why | Now |
|---|---|---|---|
| S2, R8 | Any missing sync | A killed process loses nothing that it has written | The node's disk is an ext4 image, and a power cut keeps only what has reached the image |
| S3 | A child's `close` taken for its parent's | Only a shell started children | A program does too |
| S8 | Eviction of queued data | Offline, nothing filled the cache | A long read fills it while a save waits |
| C8 | A base taken at `close` | Nobody saved while the file was open | Someone does |
| C10, L5 | A refusal between a save's steps; a rename that forgets the reservation | The first steps were made offline, or in one style | The conflict arrives online after each call of each style, and the break in mid-save |
| C17 | A resolve that covers unseen sides | The side arrived after the resolve | Sides stream in over a delayed link, until one lands between the resolve's look and its decision |
| R4 | A slow error | Nothing was timed | 2 s after a silent cut, then 50 ms |
| R6 | A peer's bytes not verified | A peer checks its own disk, so it never sent bad bytes | A bit is flipped in the peer's memory |
| R8 | A commit on two holders | Only the author and one neighbour were lost | Each pair of three holders is lost |
| L4 | A move into a scope, made offline | Only a move above one was tried | Both directions |
| S9 | One lane for all saves | Even at 5 GB. While a draft's early blocks are going, its save has not yet taken a lane | Small saves also follow a restart |
| L6 | `release` without draining | The upload ended before the command began | The upload is slowed |
| L8 | No lock at all, under a shared counter | A workstation that asks again at once keeps a lock file, so it passed only once | The loop leaves gaps |
| S2 | A large save's bytes not synced | Once syncing in the background began at 2 MiB, it covered the 3 MiB save | A 1 MiB save too |
| R5 | Peers not asked when the store is unreachable, in one run of two | After its repairs the reader may have needed nothing, or not yet have noticed the store's absence | A reader with no copies starts with the uplink cut |
| L7 | Time by the leader's clock, in two runs of six | Replicas still named a leader that had just restarted | A `sync` proves the leader first |

Two bugs were themselves wrong, and were rewritten: one cut a listing short in code that only ever
gets whole listings, and one forged a receipt that the hub then refused.

Running the whole suite six times found two faults. One was the wait for unarchived blocks
([lan-first.md](lan-first.md)). The other was pjdfstest's `open_trunc`, which failed once: a `stat` between
a draft's last release and its inode's retirement got the new size with the old times, about once in 4,000
to 40,000 tries. The first guess, that a draft showed its last save's ctime, was a real fault but not this
one. `an_inode_that_was_emptied_and_closed_has_the_new_time` fails on the old code only when a planted pause
widens that moment.

## What is still not shown

- **A missing sync of a folder.** ext4 commits a new file's name with the file's own sync. A power
  cut also keeps or drops whole writes here, and never tears one.
- **S4, between a save's steps.** A program that dies after its unlink or rename-away and before its
  refill leaves the name empty, as on a local disk.
- **C10, after a long pause.** A save joins the conflict if it refills the name within two seconds
  of emptying it. Rounds that take longer are not counted.
- **R9 at its full size, in CI.** There four machines warm and 60 start. With 20 and 300 it passed its one run,
  at 991c247, in 78 s: each latecomer read the 64 MiB in turn, and the store sent nothing more.
- **C15 without its check for cycles.** A cycle could make the hub's walks endless, so only the
  refusal's report was broken.

## Outages

Each promise about outages was seen to fail through real mounts. Most tests were run, as they are now, with every node
the release `8cbe9d0`. Where that release failed too early to reach an assertion, a bug was planted in `3afb81b`.

| Promise | Test | Failed on | With |
|---|---|---|---|
| An office leaves a store together | `r10_an_office_leaves_a_frozen_or_lost_store_together_and_comes_back` | `8cbe9d0` | EIO |
| A store whose bucket is away is left | `r10_a_store_whose_bucket_is_away_is_left` | `8cbe9d0` | EIO |
| An unarchived render, across two stores | `an_unarchived_render_is_read_by_an_office_that_uses_another_store` | `8cbe9d0` | EIO |
| Streams ride out an outage | `r10_streams_go_on_when_the_store_restarts_and_freezes`, `r11_streams_go_on_when_the_uplink_is_cut`, `r11_streams_go_on_when_their_own_cables_are_out` | `8cbe9d0` | SIGBUS, all three |
| One outage after another | `r11_a_read_that_is_waiting_for_the_store_goes_on_waiting_when_the_uplink_is_cut` | `8cbe9d0` | EIO |
| Only streams wait, and for 30 s | `r11_only_the_process_that_was_playing_waits_for_the_next_frame`, `r10_with_no_store_a_read_waits_30_s_or_until_killed_and_later_ones_fail_at_once` | `8cbe9d0` | EIO; it did not wait |
| A next frame waits, though the hub went first | `r11_with_the_hub_already_gone_a_next_frame_still_waits_in_a_cuts_first_two_seconds` | `93ee868` | EIO after 1.75 s, in three runs of three |
| A machine that has just started asks its peers | `r5_a_machine_that_has_just_started_asks_its_peers_before_it_gives_up` | `8cbe9d0` | EIO |
| Peers that answer late are waited for | `r5_with_the_uplink_cut_peers_that_answer_late_through_a_full_switch_are_waited_for` | `54a7830` | EIO, in three runs of three |
| No stampede after a lost cable, or behind a full switch | `r11_readers_that_lose_their_cable_cost_no_second_pull`, `r11_readers_behind_a_full_switch_cost_no_second_pull` | `8cbe9d0`; a machine that blames its peers, and neither canvasses nor takes a referral | EIO; 1.65 and 1.67 copies |
| The same, starved of CPU | `r11_readers_that_are_starved_of_cpu_cost_no_second_pull` | `8cbe9d0` | 1.12 copies, against a limit of 1.10 |
| The same, after a store's restart | `r10_a_store_that_restarts_costs_no_second_pull` | `8cbe9d0` | EIO. Its count of copies has not been seen to fail: it passed with the plant above |
| A failed PUT restarts no save | `r10_a_stall_and_throttling_neither_restart_a_save_nor_fail_a_read` | `8cbe9d0` | the save was started again |
| A late request is hedged | The same | No hedging | repeated after 15.01 s |
| No polling for absent blocks | `a_render_that_is_read_while_it_is_archived_is_neither_polled_for_nor_read_back` | `8cbe9d0` | 1,481 requests for what was not there |
| No block is read back | The same | Each block is read after it is written | 101 MB read for a 50 MB render |
| Receipts are walked in parallel | `a_huge_files_receipt_is_walked_in_parallel_and_one_changed_byte_costs_few_requests` | `8cbe9d0` | 16 marks took 3.4 s |
| A service that ignores `If-None-Match` | `a_store_that_restarts_never_writes_the_buckets_id` | `8cbe9d0` | one write, not none |
| Another program fills the disk | `s14_with_another_program_keeping_the_disk_full_reads_go_on_and_the_queue_drains`, `s14_more_news_than_a_full_disk_can_record_takes_it_offline_until_there_is_room` | `8cbe9d0` | no save fitted; a hang past SIGKILL |
| A queue fills its own disk | `s14_a_queue_of_tiny_saves_that_fills_its_disk_restarts_drains_and_gives_the_space_back` | `8cbe9d0` | `sync` gave up after 60 s |
| No descriptors | `s14_running_out_of_descriptors_refuses_writes_and_ends_nothing` | `8cbe9d0` | EIO, not EMFILE |
| Silent DNS | `r13_silent_dns_holds_up_no_start_read_or_save_and_slow_dns_is_enough` | `8cbe9d0` | waited for DNS |
| A new address | `r13_a_machine_that_gets_a_new_address_or_starts_without_one_rejoins`, before it took the lab's way of moving one | `8cbe9d0` | it never rejoined its office |
| The hub is found promptly from there | `r13_a_call_to_the_hub_from_the_old_address_is_not_waited_out` | No fresh attempt to connect | slow in five moves of five |
| Warmed footage plays with the uplink down | `r12_warmed_footage_plays_offline_on_a_desk_that_never_listed_it` | `8cbe9d0` | EIO |
| Old kernels keep paths | `an_open_file_and_a_renamed_folder_keep_their_paths`, `a_working_folder_keeps_its_path_when_the_hub_returns` | `8cbe9d0` | the paths end in "(deleted)" |

One plant was missed at first. With no hedging the stalled request timed out after 15 s and was repeated, and the test
waited for that. It now times the repeat.

## The bugs

(+N) counts the other tests of the case that also failed. Messages are shortened.

| Case | Bug | Test that failed | Message |
|---|---|---|---|
| S1 | An unlink or rename is sent at once, and not joined to the rest of its save | `s1_a_slow_save_in_any_style_shows_nothing_until_it_is_whole` (+2) | No such file or directory |
| S1 | A rename over a file deletes it and moves the other in | `s1_a_slow_save_in_any_style_shows_nothing_until_it_is_whole` (+1) | p/RenameOver/f.txt got ["v2, new"], not ["v1", "v2, new"] |
| S1 | An unlink or rename that a start finds waiting is sent at once | `s1_a_restart_between_emptying_a_name_and_refilling_it_still_makes_one_version` | No such file or directory |
| S2 | The journal's log is not synced | `s2_a_save_survives_a_power_cut_straight_after_close_or_fsync` | the 10-byte save was lost |
| S2 | A large save's bytes are not synced | `s2_a_save_survives_a_power_cut_straight_after_close_or_fsync` | the 1 MiB save was lost |
| S2 | `close` does not wait for the journal | `s2_a_save_survives_a_power_cut_straight_after_close_or_fsync` (+2) | p/Some(InPlace)-10 was lost |
| S2 | `fsync` does not wait for the journal | `s2_a_save_survives_a_power_cut_straight_after_close_or_fsync` (+2) | p/None-10 was lost |
| S2 | `rename` and `unlink` do not wait for the journal | `s2_a_save_survives_a_power_cut_straight_after_close_or_fsync` | p/Some(RenameOver)-10 was lost |
| S2 | The staging folder is not synced after a new file | **none** | |
| S3 | Every `close` of a duplicate descriptor is a save | `s3_early_closes_make_no_empty_or_half_version` (+1) | got ["", "one\n", "", "two\n"], not ["one\n", "two\n"] |
| S3 | The opener's `close` sends the save before a mapping's later stores | `s3_early_closes_make_no_empty_or_half_version` | got ["........", "half....", "halfdone"], not ["........", "halfdone"] |
| S3 | A child's `close` counts as its parent's | `s3_a_program_that_starts_a_child_in_mid_save_makes_one_version` | got ["first", "first"], not ["v1", "v1"] |
| S4 | A kill is taken for a `close` | `s4_a_killed_program_leaves_the_last_save` (+1) | p/Truncate/f.txt got "half of the", not "the last save" |
| S4 | Recovery saves a half-written replacement | `s4_a_crashed_workstation_leaves_the_last_save` | p/Truncate/f.txt got "half of the", not "the last save" |
| S4 | Unfinished bytes are dropped | `s4_a_crashed_workstation_leaves_the_last_save` (+1) | p/Truncate/f.txt got ["the last save"], not ["the last save", "unfinished:half of the"] |
| S4 | The create that takes back an unlink or rename is not synced | `s4_a_power_cut_after_any_call_of_a_save_changes_nothing_that_others_read` | p/RenameAwayAndCreate-2/f.txt was missing |
| S4 | Half a temporary file is not kept for its original | `s4_a_killed_rsync_leaves_the_last_save_and_its_own_work_in_history` | never told "was left unfinished" |
| S5 | Whatever a killed program wrote is set aside | `s5_a_killed_program_keeps_what_it_appended_overwrote_or_created` | No such file or directory |
| S6 | The hub does not recognise a repeat | `s6_a_save_whose_reply_is_lost_is_not_made_twice_and_the_next_follows_it` (+1) | InPlace got ["v1", "v2", "side:v2", "side:v3"], not ["v1", "v2", "v3"] |
| S7 | Operation ids start again at each start | `s7_an_old_copy_of_a_disk_repeats_nothing_and_hides_nothing` | got ["v1", "v2", "v3"], not ["v1", "v2", "v3", "v4"] |
| S8 | `write` hides a full disk | `s8_a_full_disk_fails_the_write_and_loses_no_queued_save` | no write failed |
| S8 | Eviction takes staged files too | `s8_reading_more_than_the_cache_holds_evicts_no_queued_save` | still waiting with 1 queued: No such file or directory |
| S9 | Saves of every size share one lane | `s9_a_small_save_overtakes_one_of_5_gb` | timed out waiting until B has the small file |
| S10 | `copy_file_range` is unsupported | `s10_a_patch_moves_its_block_and_a_copy_or_move_nothing` | a copy and a move took 101150225 bytes |
| S10 | An edit reseals the whole file | `s10_a_patch_moves_its_block_and_a_copy_or_move_nothing` | 4 KiB took 102202847 bytes |
| S11 | A writer that reopens its file gets the last save | `s11_ffmpeg_writes_the_same_bytes_as_on_a_local_disk` | p/clip.mp4 |
| S12 | The hub stamps a save with the commit's time | `s12_times_modes_and_xattrs_outlast_the_commit` | the times differ from those before the commit |
| S12 | The hub drops a save's xattrs | `s12_times_modes_and_xattrs_outlast_the_commit` | p/cp: user.shot: No such attribute |
| C1 | The hub does not check the base | `c1_two_online_saves_at_once_never_overwrite_each_other` (+4) | p/InPlace/f.txt: no conflict |
| C1 | A side opens as the current version's content | `c1_c13_a_save_in_any_style_conflicts_with_one_in_any_other` (+2) | InPlace/InPlace/f.txt got ["bob"], not ["ann"] |
| C2 | The base is the version present at the save | `c2_a_program_saves_on_the_version_that_it_loaded` (+1) | p/InPlace/f.txt: no conflict |
| C2 | A name refilled after its removal was sent has no base | `c2_a_program_that_thinks_between_emptying_a_name_and_refilling_it_still_conflicts` (+1) | p/unlinked/f: no conflict |
| C3 | Any process's read counts | `c3_reads_by_other_processes_and_by_children_do_not_count` | p/InPlace/f.txt: no conflict |
| C3 | A child's read counts for its parent | `c3_reads_by_other_processes_and_by_children_do_not_count` | p/InPlace/f.txt: no conflict |
| C4 | Only a program's first read counts | `c4_a_program_that_loads_again_makes_a_new_version` (+1) | got ["v1", "bob", "side:ann"], not ["v1", "bob", "ann"] |
| C5 | A thumbnailer's read counts | `c5_a_copy_taken_before_a_restart_conflicts_despite_a_thumbnailer` | p/f: no conflict |
| C5 | Bases are not written to disk | `c5_a_copy_taken_before_a_restart_conflicts_despite_a_thumbnailer` | p/f: no conflict |
| C6 | A child's save does not count as its parent's | `c6_programs_in_turn_and_a_script_with_its_children_never_conflict` | sed: cannot rename: Device or resource busy |
| C6 | A save does not move its user's base | `c6_programs_in_turn_and_a_script_with_its_children_never_conflict` | Device or resource busy |
| C7 | A shell is treated as any other program | `c7_a_shell_saves_on_what_its_user_last_read` | got ["v1", "ann", "bob", "side:again"], not ["v1", "ann", "bob", "again"] |
| C8 | An append is based on what was last read | `c8_a_stranger_and_an_append_are_based_on_what_they_open` | got ["v1", "v2", "bob", "side:bob+ann"], not ["v1", "v2", "bob", "bob+ann"] |
| C8 | An append is based on the version present at `close` | `c8_a_save_that_lands_while_a_stranger_or_an_appender_has_the_file_open_is_not_replaced` | p/InPlace/f.txt: no conflict |
| C9 | Each later save is a side of its own | `c9_five_outdated_offline_saves_are_one_conflict_that_keeps_them_all` | p/InPlace/f.txt got ["1", "2", "3", "4", "5"], not ["5"] |
| C10 | A conflict does not freeze its file | `c10_a_conflicted_file_refuses_every_change_before_it_is_made` (+2) | the call should have failed |
| C10 | A rename onto an emptied name is refused for a conflict | `c10_a_conflict_that_arrives_at_any_step_of_a_save_refuses_it_whole_or_takes_it_in` | p/RenameAwayAndOnto-4-14/f.txt got Err(Some(16)), not Ok(()) |
| C10 | Creating an emptied name is refused for a conflict | `c10_a_conflict_that_arrives_at_any_step_of_a_save_refuses_it_whole_or_takes_it_in` | p/RenameAwayAndCreate-1-7/f.txt got Err(Some(16)), not Ok(()) |
| C10 | The hub refuses a save of a conflicted file | `c10_saves_that_were_queued_open_or_begun_join_the_conflict` (+2) | p/queued/f got ["stale"], not ["stale", "ann"] |
| C10 | A deletion's verdict merges a file back into the one that it succeeded | `c10_a_file_that_two_people_refilled_slowly_is_busy_and_can_be_resolved` | got ESTALE, not EBUSY |
| C11 | A delete ignores its base | `c11_an_edit_survives_a_delete_in_either_order` | edit-first/InPlace/f.txt: no conflict |
| C11 | An edit undoes a delete without a conflict | `c11_an_edit_survives_a_delete_in_either_order` (+1) | delete-first/InPlace/f.txt: no conflict |
| C12 | A folder that is not empty is deleted | `c12_work_in_a_deleted_folder_survives_and_both_people_are_told` | No such file or directory |
| C12 | The deleter is not told that the folder came back | `c12_work_in_a_deleted_folder_survives_and_both_people_are_told` | timed out waiting until soho-1 is told "so it was kept" |
| C13 | A save finds its file by name | `c13_a_rename_and_an_edit_both_apply` | got ["v1", "v1"], not ["bob", "bob"] |
| C14 | The second file of one name replaces the first | `c14_new_files_of_one_name_conflict_and_new_folders_merge` | p/InPlace/f.txt: no conflict |
| C14 | Folders of one name do not merge | `c14_new_files_of_one_name_conflict_and_new_folders_merge` | p/InPlace/f.txt: no conflict |
| C15 | A rename does not check where it starts from | `c15_of_two_clashing_moves_one_applies_and_the_losers_saves_land` | got `p/bobs`, not `p/anns` |
| C15 | A move that would make a cycle is dropped without a word | `c15_of_two_clashing_moves_one_applies_and_the_losers_saves_land` | timed out waiting until /p/y was not moved |
| C16 | Bases are compared by content | `c16_going_back_to_the_old_content_does_not_make_the_old_base_current` (+1) | p/InPlace/f.txt: no conflict |
| C17 | A resolve covers every side, seen or not | `c17_a_side_that_arrives_during_a_resolve_stays_open` | p0/h was resolved unseen got None, not Some("late") |
| C17 | The second of two resolves is told that it decided | `c17_of_two_resolves_at_once_one_decides_and_every_side_stays_in_history` | exactly one must be told that it decided |
| C18 | A file deleted before it was sent is dropped | `c18_what_was_made_and_deleted_offline_stays_deleted_and_is_in_the_trash` | the trash has no file |
| R1 | A handle reads the newest version | `r1_an_open_or_mapped_file_that_is_not_cached_keeps_its_version_whoever_saves` (+2) | Error { kind: UnexpectedEof, message: "failed to fill whole buffer" } |
| R1 | A writer takes over the inode that a reader has open | `r1_an_open_or_mapped_file_that_is_cached_keeps_its_version_whoever_saves` (+2) | p/InPlace-soho-1-5120 got 5120, not 3145728 |
| R1 | A handle's reads fail once its name has gone | `r1_an_open_file_outlasts_its_name` (+3) | Stale file handle |
| R2 | Every reader sees the draft | `r2_writers_share_a_draft_and_others_read_the_last_save` | got "draft", not "the last save" |
| R2 | An outdated draft is shared | `r2_a_draft_of_an_outdated_version_is_not_shared` | got "ONE", not "two, from B" |
| R2 | Writers never share a draft | `r2_writers_share_a_draft_and_others_read_the_last_save` | got "the last save", not "draft" |
| R2 | A new file is saved, empty, as soon as it is created | `r2_a_new_file_shows_its_draft_on_its_own_workstation_only` | got "", not "so far" |
| R2 | A read through a handle that can write does not count | `r2_a_read_of_a_shared_draft_is_a_base` | got "two", not "TWO" |
| R3 | A newer version is shown, but not written to disk | `r3_evicting_a_version_or_its_folder_never_brings_back_the_one_before` (+2) | the call should have failed |
| R3 | A lagging replica answers as if the hub had lost its history | `r3_a_version_that_was_seen_is_not_taken_back_by_a_crash_or_a_lagging_replica` | got "v1", not "v2" |
| R4 | A block that cannot be fetched reads as zeros | `r4_offline_what_is_cached_works_and_the_rest_is_an_error` (+2) | the call should have failed |
| R4 | An unvisited folder is empty offline | `r4_offline_what_is_cached_works_and_the_rest_is_an_error` (+1) | the call should have failed |
| R4 | An offline read waits a second before it fails | `r4_an_uncached_read_fails_within_2_s_of_a_silent_cut_and_then_within_50_ms` | the first read took 3.507216777s |
| R4 | Offline, an uncached file opens | `r4_offline_an_uncached_file_fails_at_open` | the call should have failed |
| R5 | With the store out of reach, peers are not asked | `r5_with_the_uplink_cut_a_machine_with_no_copies_reads_from_its_neighbour` (+1) | reading shot/shot.1001.dpx Input/output error (os error 5) |
| R6 | The cache's copies are not verified | `r6_a_damaged_cache_is_read_past_and_mended` (+1) | Input/output error |
| R6 | A peer's bytes are not verified | `r6_a_peer_that_sends_wrong_bytes_is_passed_over` | Input/output error |
| R6 | The store's copies are not verified | `r6_a_damaged_store_is_mended_from_another_office` | Input/output error |
| R6 | A damaged cached copy is passed over, but kept | `r6_a_damaged_cache_is_read_past_and_mended` (+1) | timed out waiting until every damaged copy is replaced |
| R7 | A read never tries a second source while the first is open | `r7_a_room_reads_on_when_serving_peers_are_frozen` (+2) | soho-3 waited 2.008719449s |
| R7 | A second source is tried only after 1.2 s | `r7_a_room_reads_on_when_serving_peers_are_very_slow` (+2) | soho-2 waited 2.337292777s |
| R7 | A peer's failure ends the read | `r7_a_room_reads_on_when_serving_peers_are_killed` | Input/output error |
| R8 | A save commits on two holders | `r8_any_one_of_three_holders_is_enough_while_the_store_has_nothing` (+1) | reading shot/shot.mov Input/output error (os error 5) |
| R8 | Holders vouch without syncing | `r8_a_save_that_only_its_office_holds_survives_a_power_cut_there_without_its_author` | reading shot/shot.mov Input/output error (os error 5) |
| R8 | A store-first save commits while its blocks are still on their way | `r8_the_author_and_a_neighbour_are_destroyed_as_a_store_first_save_commits` | reading shot/shot.mov Input/output error (os error 5) |
| R8 | A holder lets go of a block before the store has it | `r8_the_author_and_a_holder_are_destroyed_while_the_store_has_nothing` | timed out waiting until every block is protected four times |
| R9 | A keeper that lacks a block pulls it without asking the office | `r9_what_a_few_machines_warmed_is_found_when_the_room_starts` | got 130079712, not 67116357 |
| R9 | Eviction ignores whether a copy is the office's last | `r9_latecomers_pull_nothing_though_every_cache_is_smaller_than_the_sequence` | after soho-2 |
| L1 | A scope is granted over a smaller one | `l1_no_two_granted_scopes_overlap_even_across_a_failover` | three askers were granted overlapping scopes |
| L1 | Scopes are compared as text prefixes | `l1_a_refusal_names_the_holder_and_a_similar_name_is_no_overlap` | cannot reserve p/photos-old: /p/photos is reserved |
| L2 | The workstation does not refuse writes in a scope | `l2_l4_others_are_refused_in_a_scope_above_it_and_across_its_edge` | the call should have failed |
| L3 | The hub does not hold saves in a scope | `l3_an_offline_save_is_held_and_then_judged_by_its_base` | `sync` succeeded, and should have said "held" |
| L4 | The workstation lets a folder above a scope move | `l2_l4_others_are_refused_in_a_scope_above_it_and_across_its_edge` | the call should have failed |
| L4 | The hub lets a folder above a scope move | `l4_a_move_made_offline_above_a_scope_is_refused_on_return` | got [["down"], ["down"]], not [["up"], ["up"]] |
| L4 | The hub lets a file move into a scope | `l4_moves_made_offline_into_and_out_of_a_scope_are_refused_on_return` | got "p/scope/inside\np/scope/outside\n", not "p/free/outside\np/scope/inside\n" |
| L5 | The hub does not notice that a save is late | `l5_a_save_that_arrives_after_its_reservation_has_expired_is_a_conflict` (+3) | p/InPlace/f.txt: no conflict |
| L5 | A save carries the reservation in force at `close`, not at `open` | `l5_a_save_in_any_style_that_spans_a_break_conflicts_and_a_later_one_does_not` (+1) | p/open/InPlace/f.txt: no conflict |
| L5 | A rename forgets that its file was written under the reservation | `l5_a_save_in_any_style_that_spans_a_break_conflicts_and_a_later_one_does_not` | p/open/RenameOver/f.txt: no conflict |
| L5 | A file created late becomes a version too | `l5_a_file_created_too_late_is_only_a_conflict_until_it_is_resolved` | p/InPlace/f.txt got ["late", "side:late"], not ["side:late"] |
| L6 | A reservation does not pin its scope | `l6_a_reserved_scope_can_be_read_and_edited_offline_and_release_drains_it` | Input/output error |
| L6 | `release` does not drain the scope | `l6_a_reserved_scope_can_be_read_and_edited_offline_and_release_drains_it` | No such file or directory |
| L7 | Log time is the leader's own clock | `l7_wrong_clocks_sleep_and_new_leaders_neither_shorten_nor_restart_a_term` | the granted end is not 25 s from now |
| L7 | A term counts only the time in which there was a leader | `l7_wrong_clocks_sleep_and_new_leaders_neither_shorten_nor_restart_a_term` | the reservation's end moved by 25 s |
| L8 | A lock file is created without asking the hub | `l8_exactly_one_of_two_workstations_creates_a_lock_file` (+2) | p/0.lck: [Ok(()), Ok(())] |
| L8 | A lock file's removal overtakes the saves before it | `l8_a_lock_file_goes_only_after_the_saves_that_it_protected` | the call should have failed |
| L9 | Locks are local | `l9_between_machines_a_lock_covers_the_file_and_within_one_its_bytes` (+4) | the call should have failed |
| L9 | A superseded handle can be locked | `l9_a_lock_passes_on_after_the_saves_in_its_folder_and_not_to_an_old_handle` | got 11, not 116 |
| L9 | An unlock overtakes the saves before it | `l9_a_lock_passes_on_after_the_saves_in_its_folder_and_not_to_an_old_handle` | the call should have failed |
| L9 | A dead machine's lock never lapses | `l9_a_live_machine_keeps_its_lock_and_a_dead_ones_lapses` | timed out waiting until the lock lapses |
| N1 | Composed and decomposed names differ | `n1_composed_and_decomposed_names_are_one_file` | No such file or directory |
| N2 | Names that differ in case differ | `n2_names_that_differ_only_in_case_cannot_share_a_folder` | the call should have failed |
| N3 | Control characters in names are printed as they are | `n3_hostile_names_stay_text_in_every_report` (+1) | a raw escape in `unpin`'s complaint |
| N3 | The console takes a name as HTML | `n3_a_hostile_name_stays_text_while_it_is_resolved_warmed_and_unreserved` | timed out waiting for the page |
| N4 | Litter is sent like any file | `n4_desktop_litter_stays_on_its_workstation` (+2) | got [".DS_Store", "Thumbs.db", "library.db-shm", "shared"], not ["shared"] |
| N5 | A hard link gives EOPNOTSUPP | `n5_hard_links_devices_and_exchanges_are_refused` | got 95, not 1 |
| N5 | A listing is cut off at 65,536 entries | `n5_a_folder_of_100_000_entries_lists_each_once` | the listings differ from the names |
| N5 | Removing an xattr is not sent | `n5_symlinks_and_xattrs_travel` | got ("two", "user.grade=warm user.note=\n"), not ("two", "user.note=\n") |
| N5 | `statfs` reports no space | `n5_a_sparse_file_takes_no_room` | not space.blocks_available() > 0 && space.name_max() == 255 |
| other | The hub's log is not synced | `a_commit_survives_a_power_cut_at_the_hub_and_the_store_without_its_author` | the hub does not come back: Connection refused |
| other | Notices do not reach the desktop | `a_conflict_and_a_reservation_that_is_ending_reach_the_desktop` | timed out waiting until /p/&lt;cut&gt; has a conflict |
| other | A side's name lacks its author | `a_side_shows_beside_its_file_under_its_authors_name_and_time_and_in_status` | the side's name differs |
| other | The store acknowledges without syncing | `a_commit_survives_a_power_cut_at_the_hub_and_the_store_without_its_author` | store-1 exited as it started |
