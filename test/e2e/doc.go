// Package e2e tests Reprise from outside: real scripts, the real binary, a local
// cluster and only the documented commands. docs/testing.md lists the flags.
package e2e
