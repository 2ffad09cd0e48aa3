# D9: "safe to shut down" was said of the only copy

**Seen.** With all three holders of an unarchived render destroyed, its author was still told that it could go.

**Cause.** A block was marked as placed once, and never counted again.

**Fix.** The author keeps each block's holders, drops those that leave or restart at once, and asks the office again every
few seconds (`swarm/src/upkeep/placed.rs`). That covers saves for which its own cache had no room. After a restart, an
unarchived save counts as unsafe until the store has it.

**Test.** `stores::false_comfort::an_author_may_shut_down_only_while_*`.

**Cost.** One question to each holder every 2 to 30 s while a save is unarchived. A holder whose files vanish is noticed
that late.
