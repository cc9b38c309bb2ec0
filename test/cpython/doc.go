// Package cpython checks that recording does not change a script: each case of CPython's
// own tests of sockets, processes, signals and threads that passes natively must pass
// under `reprise record`. docs/testing.md describes the flags.
package cpython
