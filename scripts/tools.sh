#!/usr/bin/env bash
# Sourced by the other scripts. Each function installs only what is missing; what is not a Debian
# package goes under $tools, which is put on PATH.

tools=${XDG_CACHE_HOME:-$HOME/.cache}/rushes-tools
mkdir -p "$tools/bin"
export PATH=$tools/bin:$tools/python/bin:$PATH

debian_packages() {
    local package missing=()
    for package in "$@"; do
        [ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" = installed ] ||
            missing+=("$package")
    done
    [ ${#missing[@]} = 0 ] && return
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing[@]}"
}

# crate NAME [VERSION]: a program from crates.io that has its crate's name.
crate() {
    command -v "$1" >/dev/null || cargo install --locked --root "$tools" "$1${2:+@$2}"
}

# Makes a Python with the linters, and the packages of scripts/rivals.
python_environment() {
    [ -x "$tools/python/bin/pip" ] || python3 -m venv "$tools/python"
    "$tools/python/bin/pip" install -q --disable-pip-version-check -r scripts/rivals/requirements.txt && hash -r
}

# conda_package PACKAGE PROGRAM
conda_package() {
    command -v "$2" >/dev/null && return
    if ! command -v micromamba >/dev/null; then
        echo "$2 is missing: install it, or install micromamba to have it fetched" >&2
        return 1
    fi
    micromamba create -q -y -p "$tools/$1" -c conda-forge "$1"
    ln -sf "$tools/$1/bin/$2" "$tools/bin/$2"
}
