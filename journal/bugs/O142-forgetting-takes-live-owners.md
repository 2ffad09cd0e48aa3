# O142: forgetting a deleted file forgot a live version's owners

**Found by** an independent test of retention and purging.

**Showed.** A file was renamed over another. Weeks later it was replaced unread, and its author was not told.

**Cause.** One operation deleted the source and made the live version, and forgetting the deletion erased that operation's owners.

**Fix.** Only an item with content takes them with it.

**Test.** `o142_forgetting_a_renames_source_keeps_the_owners_of_what_it_made`.
