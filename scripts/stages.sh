#!/usr/bin/env bash
# Sourced by scripts that run several checks, and report on each even if another has failed.

stage_logs=$(mktemp -d)
trap 'rm -rf "$stage_logs"' EXIT

# stage NAME COMMAND...: runs the command, and notes how it ended.
stage() {
    local began=$SECONDS verdict=passed
    "${@:2}" || verdict=FAILED
    printf '%s after %4d s: %s\n' $verdict $((SECONDS - began)) "$1" >>"$stage_logs/verdicts"
}

# As `stage`, in the background. Its output is held back until `report`.
stage_beside() {
    stage "$@" >"$stage_logs/$1.log" 2>&1 &
}

# Waits for every stage, and fails if any has.
report() {
    wait
    find "$stage_logs" -name '*.log' -size +0 -printf '== %f\n' -exec cat {} \;
    cat "$stage_logs/verdicts"
    ! grep -q ^FAILED "$stage_logs/verdicts"
}
