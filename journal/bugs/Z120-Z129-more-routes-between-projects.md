# Z120 to Z129: more routes between projects

**Found by** a tester who tried access by every route, with random moves on real processes. Release 1 has them all. Each test below failed before its fix.

| Id | Showed | Cause and fix | Test |
|---|---|---|---|
| Z120 | After two moves, a laptop's saves landed in the open project | The stand-in was made in a former parent that had left too. The search now goes on upwards from there | `leaks::z120_*` |
| Z121 | A project that was moved into a closed one, and later to the top, had its old members again | Grants go by the folder's id. They are now cut to what each user has in the project that it leaves | `leaks::z121_*` |
| Z122 | A snapshot showed a name from before the move, and a reservation a deleted one | Outsiders see only the rows whose files still have those names. A reservation of what is deleted ends at the move | `leaks::z122_*` |
| Z123 | Restoring a moved snapshot brought back a file that had stayed behind | The restore copies what it lacks. It is now refused if the new project has other readers, and anything stayed behind | `leaks::z123_*` |
| Z126 | A queued move followed its destination, which had become a project | Both ends were judged together. The destination is now judged alone too | `leaks::z126_*` |
| Z129 | A queued save showed in the project to which its folder had gone, and the next patch took all its bytes there | A change that goes on from a queued one is now meant for the same project | The drive's `leaks::z129_*` |

**Cost.** A project that is moved into another by mistake must be granted again. A moved snapshot cannot be restored once one of its files has been renamed or has left, since the hub does not know on which side of the move that was.
