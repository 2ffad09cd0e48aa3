# A8: an outdated form made someone an admin again

**Seen.** A person's page was open while their `--admin` was taken away. Saving another box gave it back.

**Cause.** The form always sent both rights.

**Fix.** The form carries the boxes as they were drawn, and only a box that differs is sent. The console's other forms each
name one thing to change.

**Test.** `console::honest::a8_*`.

**Cost.** None.
