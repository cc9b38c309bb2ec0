name: reprise
arch: amd64
version: ${VERSION}
section: devel
maintainer: The Reprise authors
description: |-
  Record-and-replay debugger for fleets of cooperating scripts
  Reprise records unmodified scripts on many hosts and replays any subset of
  them, so that the same race or network error happens again.
contents:
  - src: build/package/usr
    dst: /usr
    type: tree
scripts:
  postinstall: packaging/deb/postinstall.sh
  preremove: packaging/deb/preremove.sh
