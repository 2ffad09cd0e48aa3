# E33: `let-go` for a dead laptop let go of its replacement too

**Found by** an independent test of the operator's tools.

**Showed.** The replacement had the same name, and was off. Its offline edit lost its blocks.

**Cause.** The command took every absent workstation that had ever had the name.

**Fix.** A name that several have had is refused, with their ids. `collect --dry-run` gives the id beside such a name.

**Test.** `e33_letting_go_of_a_name_never_takes_a_namesake`.
