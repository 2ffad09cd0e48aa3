# D114: a ready pin lacked a folder that was deleted and restored

**Found by** an independent test of the clients.

**Showed.** Both happened while the pin was fetching a movie. Offline, that folder gave EIO, and later saves in it were never fetched.

**Cause.** The deletion dropped the folder's listing. The next review found the folder that it knew at that name, and passed it over.

**Fix.** When any folder of a scope leaves its place, the scope is walked again.

**Test.** `d114_*` in `studio/readiness.rs`, seen to fail without the fix.
