// Package faultcheck checks Reprise's promises while its nodes fail. It knows the
// command line and the documents, and nothing of the implementation.
//
// A Load records scripts that report each of their accesses to a Reference server. Meanwhile
// Reader.Observe seals and exports the run again and again, and faults are injected: by a
// Scenario on one machine, or by the caller on several. After the nodes have recovered,
// Reader.Judge compares the recording with the access logs and the snapshots.
// docs/promises.md lists the promises.
package faultcheck

import (
	"fmt"
	"io"
	"slices"
	"sync"
)

// Promise names a section of docs/promises.md.
type Promise string

// The promises that a Verdict covers.
const (
	Durability Promise = "durability" // nothing confirmed is lost
	Accounting Promise = "accounting" // saved accesses plus marked gaps equal the accesses made
	NoLoss     Promise = "no-loss"    // the only gaps are those that the faults permit
	Tail       Promise = "tail"       // a lost host loses a bounded tail, marked lost_tail
	Delay      Promise = "delay"      // no script waits beyond the bounds
	Identical  Promise = "identical"  // every store returns the same bytes, and a recording never changes
	Replay     Promise = "replay"     // a replay reproduces the script or halts at its gap
	Order      Promise = "order"      // edges are true and labeled, and a replay honors them
	Retention  Promise = "retention"  // a run that must be kept stays, and one that was removed or has expired does not return
	Removal    Promise = "removal"    // nothing of a removed run stays on any store's disk, whoever was writing it
	Listing    Promise = "listing"    // a filtered ls shows every confirmed run that matches and no removed one, or warns
)

var promises = []Promise{Durability, Accounting, NoLoss, Tail, Delay, Identical, Replay, Order, Retention, Removal, Listing}

const maxPrintedViolations = 4

// Verdict collects violations. Its methods may be called concurrently.
type Verdict struct {
	mutex      sync.Mutex
	Violations map[Promise][]string
	evidence   map[Promise]string
}

func newVerdict() *Verdict {
	return &Verdict{Violations: map[Promise][]string{}, evidence: map[Promise]string{}}
}

func (v *Verdict) addViolation(promise Promise, format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.Violations[promise] = append(v.Violations[promise], fmt.Sprintf(format, arguments...))
}

func (v *Verdict) setEvidence(promise Promise, format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.evidence[promise] = fmt.Sprintf(format, arguments...)
}

// Print writes a line for each promise, with its evidence and its first violations.
func (v *Verdict) Print(output io.Writer) {
	for _, promise := range promises {
		if v.evidence[promise] == "" && len(v.Violations[promise]) == 0 { // it was not checked
			continue
		}
		violations, status := slices.Sorted(slices.Values(v.Violations[promise])), "ok"
		if len(violations) > 0 {
			status = fmt.Sprintf("FAILED (%d)", len(violations))
		}
		fmt.Fprintf(output, "  %-10s  %s  %s\n", promise, status, v.evidence[promise])
		for _, violation := range violations[:min(len(violations), maxPrintedViolations)] {
			fmt.Fprintf(output, "      %.500s\n", violation)
		}
	}
}
