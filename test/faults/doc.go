// Package faults is the quick subset of the fault check, and the checks of access control and
// damaged input. It drives the command line only, and imports nothing from internal/.
package faults
