# O181: two programs that quickly make and remove one name conflict

**Found by** a new test of the rules.

**Showed.** Two long-running programs made and removed one name in turn, before the deletion was sent, and conflicted.

**Cause.** Not traced.

**Fix.** None tried.

**Test.** `known_bug_o181_*`.
