# A5: access to a deleted project was hidden, and could not be withdrawn

**Seen.** `admin users` showed no access and `admin grant ... none` failed, while the user read the project through the
trash.

**Cause.** Both looked only at live folders at the top of the drive.

**Fix.** Lists go by the grants, and label a project as deleted or moved. A withdrawal covers every project that has, or last
had, the path. The grant is not ended with the project, because its members may need to restore it.

**Test.** `access::a5_*` and `console::honest::a5_*`.

**Cost.** One query for each project in `admin users`.
