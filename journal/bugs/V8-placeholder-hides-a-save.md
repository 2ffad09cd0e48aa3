# V8: a placeholder hid a queued save

**Seen.** A renderer closed its empty claim after a finished frame had been renamed onto the name. The workstation
showed an empty frame until its queue drained.

**Cause.** A name showed its last queued change, even one that the hub will only record.

**Fix.** A placeholder, queued or only closed, does not cover content saved on this workstation unless it is based
on it. That is the hub's own rule.

**Tests.** `v8_*` in `crates/drive/tests/rules/own_view.rs`.

**Cost.** None.
