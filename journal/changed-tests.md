# A review of the tests that the fixes changed

Every line that was removed or altered in a test or checker since `68450a8` was read against the table of cases, by someone who had not written it.
The audit's own checks and the hub's recovery drills were reviewed apart. No timeout, seed or retry setting was relaxed.

## Tightened

| Test | What had gone | Now |
|---|---|---|
| `c2_a_refill_is_judged_*` | The backup's name, as Blender's steps got EBUSY there. That is right (C10): they rename a frozen file | Backups' names too, with that one refusal expected |
| `h30_*_does_not_pass_a_reservation` | The command that never reached the hub | A second test has it. Its notice is gone with the command |

## Weaker, and left so

| Test | Verdict |
|---|---|
| `w2_sigterm_cuts_a_shells_command_*` | It resets signals, which avoids a case that it used to pass. That is a regression, listed as W2 with a known-bug test |
| `s3::one_changed_byte_*` | The old 12 requests cannot stay, as B3 needs a lookup for each block. But nothing bounds repeated requests now, or those not for blocks |
| The simulator's turns under a lock | A notice is now required, which is stricter. But a program that has written any file escapes its user's read, which is wider than L10 |
| The simulator's other new allowances | Each follows a case: peeks C24, placeholders C21, backups C25. None excuses lost content |
| `plays_on`: a replica that restarted while cut off | It cannot vote, so the hub is away (R4). The other changes there narrow excuses, or are for new faults |
| The simulator's late saves | One that is sent again is judged by the lost history's term, if that is later (B2) |
| Chaos | A new kind of fault changes what each seed draws |
| The larger cache in `a_copy_or_a_small_edit_*` | Needed, as the lost blocks must have a good copy. It asserts more |
| D22's | It waits until the hub has the stamp, so a store that dies before that is not tested |
| V5's, D21's | Each makes by hand a call that the product makes. D21 also has a test on real processes, and V5 has none for an open file |

## As strict, or stricter

- Each removed `known_bug_` test has a plain one of the same case. O31, O35, V11, D20, H12, W2 and W4 have a new known-bug test for what is left.
- Those that now expect `sync` to fail (T11) also check its reason, and keep their other assertions.
- `stored`, `outsiders` and `names` changed only their set-up, for new reservation numbers and for A13. The swarm's rig has the product's default.
- `queue_faults::d5_*` has its script's steps, and asks for more: a notice, every other save, and a failing `sync`. It fails on `87b3e4c`.
- `backup::returning::h12_*` has its script's checks, and releases the first reservation, since B2 now brings that back. It fails on `87b3e4c`.
- Three tests briefly expected `deleted` in a slow save's history (O28), and have their first histories again. The fourth has its conflict at the file's own name (C11).
- `w8_w35_*` now expects `sync` to fail while a child may fill the file, and still allows no empty version. W32's known-bug test has a backup's name, and a plain test has the old one.
