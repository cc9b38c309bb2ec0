// Package why scores the command why on failures that real clients have against real services.
// The scenarios are in testdata/scenarios.py. Without -all, only those marked as quick run.
package why
