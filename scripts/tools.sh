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

# What the tests of pipelines install on the drive, with no network. Call python_environment first.
test_packages() {
    local folder=$tools/packages wheel wheels=(pip==25.3 rez==3.4.0 packaging==24.1 packaging==24.2)
    local conda=(micromamba=2.9.0 ncurses=6.6 bzip2=1.0.8)
    [ "$(cat "$folder/versions" 2>/dev/null)" = "${wheels[*]} ${conda[*]}" ] && return
    rm -rf "$folder" && mkdir "$folder" || return
    for wheel in "${wheels[@]}"; do
        "$tools/python/bin/pip" download -q --disable-pip-version-check --no-deps -d "$folder" "$wheel" || return
    done
    CONDA_PKGS_DIRS=$folder/fetched/pkgs micromamba create -q -y -p "$folder/fetched/env" \
        --override-channels -c conda-forge --no-deps "${conda[@]}" &&
        cp "$folder/fetched/env/bin/micromamba" "$folder" &&
        find "$folder/fetched/pkgs" -name '*.conda' ! -name 'micromamba-*' -exec cp {} "$folder" \; &&
        rm -rf "$folder/fetched" && echo "${wheels[*]} ${conda[*]}" >"$folder/versions"
}
