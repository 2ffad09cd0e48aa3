# T35: `restore --version -2` said that it had restored version 1

**Found by.** A reading of the code.

**Cause.** An earlier file's versions have negative numbers only until it is back. The command gave the new number, which in the list that its user had just read was another file's.

**Fix.** It gives both. The JSON keeps the new number, which is the one that `history` and `restore` then take.

**Test.** `truthful::earlier_files::t35_*`.
