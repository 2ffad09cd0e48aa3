# O109: a stale save commits where two people staged a folder under one name

**Seen.** Ann ran `mv n d`, and her program loaded `d/f`. Bob made another `n`, her workstation listed it, and he ran `mv d p; mv n d`. Her program then removed `d`, made it again
and saved `d/f`. That committed, and Bob was only told of a deletion. O99's fix caused it.

**Found by.** An independent tester of that fix.

**Cause.** Bob's folder inherits her bases at `n`. They keep that path when it comes to `d`, and so do not count once it has left `d`.

**Fix.** If an owner that has inherited a base at one path misses the same file at another, the base counts for every path that the folder has had, as one from its own read does. None is taken away.

**Tests.** `swept::o109_*`. The one for this story was seen to fail. The other has the exchange below.

**What failed.** Giving an owner's inherited base the new path whenever its folder inherits again. That made this save conflict, but let another through. Bob exchanged `d` for his
own folder (`mv d x; mv e d; mv x e`), and Ann's outdated program exchanged them back and saved `d/f`. That conflicts today, and then committed with no notice, although Bob's file
stayed in `e`. By reading, passing through `x` took the base away from `d`. It was not kept.

**Cost.** Such a base also counts at a name that the folder only passed through, which can be a needless conflict there.
