# T24: a double click spent a sign-in code

**Seen.** The browser threw the first answer away, and the second said that the code had been used.

**Cause.** A code works once, and nothing told a repeat from a second use.

**Fix.** Each drawing of the form has a nonce. The same code with the same nonce gets the same session for 30 s. Redeeming
runs in a task, one at a time, so that a hang-up cannot spend a code for nothing.

**Test.** `console::honest::t24_*`, which also checks that the code works on no other page.

**Cost.** Sign-ins at one console take turns.
