# T11: `status` and `sync` passed over a save that was never sent

**Seen.** With a damaged save kept on the workstation, `status` said that everything was archived, and `sync` exited 0.

**Cause.** A refused or damaged save became a local file, which nothing counted.

**Fix.** `status` lists them, and any `set-aside` folder, as `not_sent`. While there is such a save it is not safe to shut down.
`sync` waits for the rest, and then fails: above the save, and at the name that it was saved under, which its new name does not
lie under. It fails at every path while there is a `set-aside` folder, since nothing says where a lost save was made.

The console said that no workstation had an unsent save, and gave no warning before revoking one. Reports now count them.

**What failed.** At first a plain `sync` only warned, so that callers could wait for later saves. A script cannot see a warning.

**Test.** `queue_faults::t11_*`, `a_save_that_was_not_sent_*` `d5_*`; `console::honest::t11_*`.

**Cost.** `sync` and `import` fail until someone deletes or renames what was kept. D5's first script needs `sync` to succeed after
a save is lost, and so no longer sets up. `d5_*` takes its steps.
