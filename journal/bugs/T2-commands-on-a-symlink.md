# T2: commands reported success for a symlink, having done nothing

**Seen.** `import` into a link to the old NAS said "already there". `sync`, `pin` and `copies` of `latest` looked only at the
link.

**Cause.** A link in the drive stood for itself in every command, and `import` then followed it.

**Fix.** Each command chooses. `history`, `restore` and `resolve` take the link. The others follow it, link by link, so also
when it dangles, and fail if it leads out of the drive. `sync` waits for both.

**Test.** `truthful::commands_follow_a_symlink_*`.

**Cost.** `sync` of a link out of the drive now fails.
