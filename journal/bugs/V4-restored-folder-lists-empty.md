# V4: a restored folder listed as empty if a program had been in it

**Seen.** A folder was deleted while a shell was in it, and then restored, or brought back by a colleague's edit.
On that workstation it listed nothing and took no files, even after the shell had gone.

**Cause.** `rmdir`, and a rename over a folder, mark the kernel's inode dead. The folder came back under the same node,
the mount gave the same inode number, and the kernel reused the dead inode.

**Fix.** Both calls take the inode out of those that a lookup can give (`Inodes::bury_folder`). The folder returns as a
spare inode, with its old `st_ino`.

**Test.** `kernel_waits::a_folder_that_comes_back_is_usable_although_a_program_was_in_it_when_it_went` got ENOENT before the fix.

**Cost.** None. A program that stayed in the deleted folder must enter it again, as on a local disk.
