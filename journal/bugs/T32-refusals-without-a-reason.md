# T32: `status` had no reason for some refused changes

**Seen.** A name taken in another case, a hard link, a pipe, a file past 8 TiB, a foreign attribute and a change to a conflict's side
gave an errno, and no notice.

**Cause.** Only conflicts, reservations and rights were told of.

**Fix.** The mount passes each change's result through `volume/refusals.rs`. These notices raise no popup, since programs such as git
try a link and go on. Nothing is listed for what any disk refuses, such as a name that exists, or for the plain access list that
`cp -p` tries on every file.

**Test.** `truthful::refusals::*`.

**Mended in review.** Git tries a link for every object. One commit left 100 notices that files which had been written were "not changed". They
pushed out every real refusal, and the five lines of `status` no longer showed that a save had been replaced. A refusal is now withdrawn when its
name is made in another way, and `status` gives refusals five lines of their own.

**Cost.** Refusals share one bound of 100: see [T36](T36-refusals-dropped-unseen.md).
