# Y36: Past 64, killed savers lost their files' names and removed markers stayed

**Found by** an independent test of release 1.

**How it showed.** A hundred programs were killed after renaming their files aside, and 36 names stayed empty. A node removed
`DONE` and 200 stamps, and a colleague saw the next frame beside `DONE`.

**Cause.** The mount followed 64 savers, and took any other for alive. A save followed the latest 64 removals of markers.

**Fix.** A saver gets a descriptor while a quarter of the process's are free. Past that `/proc` is polled, and one that ends
counts as killed. The queue indexes the removals that are doubted or waiting, so each is visited once, however many saves follow.

**Test.** `scale::queue::y36_*`, which failed without the fix. `bystanders::y36_*` has the savers.

**Cost.** A descriptor for each program that is between the steps of a save, for some seconds.
