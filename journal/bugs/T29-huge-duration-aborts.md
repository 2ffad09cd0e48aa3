# T29: a huge duration aborted the command

**Seen.** `--timeout "18446744073709551615s 1000ms"` panicked.

**Cause.** humantime 2.4 carries nanoseconds into seconds only when they exceed a second, so exactly one reaches
`Duration::new`, which panics.

**Fix.** A duration has at most 100 bytes, and ten digits in a number, so no sum comes near the limit.

**Test.** `typed::tests::durations_need_a_unit_and_ignore_case`.

**Cost.** A number of more than ten digits is refused.
