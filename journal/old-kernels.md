# Kernels that cannot expire a name

## The problem

The mount has the kernel look a name up again when a file is opened to write, when a name with several
spellings is renamed to, and when a folder may have missed news. Linux 6.2 added a notification for that.
Before it the mount dropped the name instead. With that ability hidden, a file opened to write showed as
`f (deleted)`, and `getcwd` failed in a folder that had been renamed, or after the hub came back.

## Options

| Option | Why not |
|---|---|
| Drop only names that nobody uses | The mount is not told of working folders |
| Cache names for a second, and never drop them | For that second, `stat` would give other programs the size of a draft, and `rushes sync` could return before a change shows |
| **Cache only that a name is missing** | Chosen. Dropping a missing name harms nobody, and every other name is asked for at each use, as accented names already were |

Only the third was built. A lookup is answered from memory, and attributes are still cached.

## A test that passed for the wrong reason

The test of a returning hub first passed on the faulty build. It failed, as it should, once it waited for
the restarted workstation to report that it was offline before using its folders.
