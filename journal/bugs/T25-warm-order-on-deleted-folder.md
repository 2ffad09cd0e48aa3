# T25: a warm order on a deleted folder could not be stopped

**Seen.** It was listed, and the folder's page had no button.

**Cause.** The page drew its orders only for a live folder, and only for offices that had machines.

**Fix.** It draws a Stop button for every order.

**Test.** `console::honest::a5_t25_*`.

**Cost.** None.
