# F3: every open hung while the bucket was away

**Found by** an independent test of the connectors.

**Showed.** With `--wait-for-hub all`, after a restart of a hub that had a change pending.

**Cause.** The hub was online and could not say what it had committed. Only being offline ended the wait.

**Fix.** The wait ends after 30 s. One task then goes on asking, and calls wait again once the hub has answered.

**Test.** `f3_opens_go_on_when_the_hub_is_there_but_cannot_answer`.
