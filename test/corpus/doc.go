// Package corpus measures the reproduction rate: the share of recordings of
// realistic scripts that replay identically with every server stopped.
//
// Each file scripts/KIND/FILE is one script, whose output depends on timing and
// randomness. Its extension selects the interpreter. Two optional comment lines
// name the servers that it needs (see package services) and its exit status:
//
//	# services: redis ssh
//	# exit status: 137
//
// docs/testing.md lists the flags.
package corpus
