# What the scripts that make archives share. Each takes a released binary and the archive's name.
# shellcheck shell=bash
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath "$2") lab=$(mktemp -d)

# The studio lives far in the future, so that its certificates and its reservation never expire.
clock=+60y
rushes() {
    LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) FAKETIME=$clock DONT_FAKE_MONOTONIC=1 \
        NO_FAKE_STAT=1 timeout 120 "$binary" "$@"
}
lab() { rushes lab "$1" --dir "$lab" "${@:2}"; }
on_hub() { rushes "$@" --data "$lab/disks/hub-1/data"; }
settle() { for mount in "$@"; do rushes sync "$mount"; done; }
# Large, but small in an archive.
lines() { head -c "$2" <(yes "$1"); }
leave_open() {
    { printf %s "$1" && sleep 10; } | tee "$2" &>/dev/null &
    sleep 1
}

trap 'lab down; rm -rf "$lab"' EXIT
pack() {
    lab down
    # The bucket's reserves are noise that nothing reads, and would be most of the archive.
    find "$lab/disks" -path '*/v1/reserve*' -exec shred -n 0 -z {} +
    tar -C "$lab" --sparse --exclude control -cJf "$archive" disks recovery-key lab.json
}
# Fails if a replica has flushed its state since "$lab/unflushed" was touched.
assert_unflushed() {
    local flushed
    flushed=$(find "$lab"/disks/hub-*/data/replica/rows-* -type f -newer "$lab/unflushed")
    if [ -n "$flushed" ]; then
        echo "a replica flushed its state just before it was killed: run this again" >&2
        exit 1
    fi
}
await_offline() { until rushes status --json "$1" | grep -q '"online": *false'; do sleep 0.2; done; }
