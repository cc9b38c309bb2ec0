// Package corpus measures the reproduction rate: the share of recordings of
// realistic scripts that replay identically with every server stopped.
//
// Each file scripts/KIND/FILE is one script, whose output depends on timing and
// randomness. Whatever the schedule, that output must include at least 32 random
// bits or a time in microseconds, so that TestNative never sees it repeat.
//
// The extension selects the interpreter. Optional comment lines name the servers that
// the script needs (see package services), programs without which it is left out, and its exit status:
//
//	# services: redis ssh
//	# programs: tofu
//	# exit status: 137
//
// docs/testing.md lists the flags.
package corpus
