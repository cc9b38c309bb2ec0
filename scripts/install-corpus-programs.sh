#!/bin/sh
# Installs the programs of test/corpus that Debian lacks from conda-forge, and links them in DIRECTORY/bin.
# Usage: install-corpus-programs.sh DIRECTORY. It needs micromamba, and takes 1 GB.
set -eu
mkdir -p "$1/bin"
cd "$1"

install_program() {
	package=$1 path=$2 name=$(basename "$2")
	[ ! -e "bin/$name" ] || return 0
	micromamba create --quiet --yes --prefix "$PWD/$name" --channel conda-forge "$package"
	ln -s "../$name/$path" "bin/$name"
}

install_program opentofu bin/tofu
install_program powershell powershell/pwsh
install_program python=3.13 bin/python3.13
install_program python=3.14 bin/python3.14
install_program python-freethreading=3.14 bin/python3.14t
install_program uv bin/uv
install_program bun bin/bun
