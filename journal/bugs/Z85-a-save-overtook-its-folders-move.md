# Z85: a save overtook its folder's move to another project, and was stranded

**Found by** an independent tester. Release 1 showed it in one run of three, and A42's fix, which marks every open file, made that three of three.

**Showed.** A file that was closed while its folder moved stayed on the desk as `name (refused, …)`, though the move succeeded.

**Cause.** The move waits for earlier saves. A later save was meant for the new project, did not wait for the move, and reached the hub first.

**Fix.** What is meant for a project waits for any queued move of its folders between projects.

**Test.** `crossing::z85_*` in the drive's rules. `a42_what_is_written_*` had never answered its move, and passed only because its save overtook that. It now ends the lost request, as the runtime does, and its assertions are unchanged.
