# O138: a thumbnailer's script or child let a stale copy win in silence

**Found by** an independent test of saves.

**Showed:** a listed previewer that was a script, or that ran `ffmpeg`, read a colleague's version. A stale `cp` then replaced that, with no conflict or notice.

**Cause:** a program was known only by its executable, which for a script is the interpreter, and its ancestors were never asked about.

**Fix:** a process previews if it, its script, or an ancestor is listed. The search stops at a file manager (the setting `launchers`), which also starts editors.

**Test:** `onlookers::o138_a_thumbnailers_script_or_child_is_no_load`, and `intents::tests`.

**Left:** a program of an unlisted name that a file manager runs directly for a thumbnail cannot be told from one that the person has opened, so the stale copy commits. Since [U5](U5-only-the-savers-own-read-buys-silence.md) its owners are told.
