# H1: the recovery key and a whole bucket brought nothing back

**How it showed.** With the hub's and the stores' machines lost together, no command could reach the backups.

**Cause.** `hub restore` read them only through a running store, and a store can enrol only through a hub.

**Fix.** `hub restore` also takes a store's `--folder` or `--s3-bucket`, and then reads the bucket itself. It makes nothing there, so a mistyped
folder is an error. New stores join the restored hub as any would.

**Test.** `backup::restorable::b1_the_recovery_key_and_the_bucket_bring_the_studio_back`.

**Cost.** The machine that restores needs the bucket's credentials for that one command.
