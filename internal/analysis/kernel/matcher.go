// Package kernel finds the order that passes through kernel objects: from a send to its receive, from a
// fork to the child's start, from a release to the next holder. Both ends of such an edge are recorded.
//
// A recording is read in one or more steps. In each, a Scanner for each process collects evidence into the State.
// A Pass then turns all evidence into edges, and may afterwards drop what no later step can match. Each kind
// of object has a Matcher that does its part of all three, so the caller knows none of the kinds:
//
//	processMatcher   forks, exits, signals and listings of /proc
//	streamMatcher    pipes, connections, terminals and eventfds
//	fileMatcher      the uses of files and addresses that are no requests of package traffic
//	messageMatcher   datagrams, message queues and semaphores
//	callbackMatcher  what hidden components send to recorded servers
package kernel

import (
	"context"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// Matcher handles one kind of kernel object. It has no state of its own: its evidence is a part of each processScan.
type Matcher interface {
	// Scan takes an access at its Exit, or without one at the end of its process.
	Scan(ctx context.Context, s *Scanner, scanned *access.Access) error
	// ScanInput takes an input. That has neither a number nor a time, so an edge
	// from one starts at the last Entry before it, and an edge to one holds the next Entry; see infer.Edge.IsToCheck.
	ScanInput(s *Scanner, input *event.Event)
	// Match adds the edges that the evidence of the pass implies.
	Match(ctx context.Context, p *Pass) error

	// Load completes the pass's shallow copy of the evidence, and gives it the pass's process indexes.
	Load(p *Pass)
	// Carry drops the retained evidence that the pass has settled. What remains does not grow with the length of the run.
	Carry(p *Pass)
}

// matchers is ordered: processMatcher finds the fatal kills that the edges of the others imply, and
// streamMatcher reads the datagrams of passed sockets, which messageMatcher then consumes. callbackMatcher takes what both leave.
var matchers = [...]Matcher{processMatcher{}, fileMatcher{}, streamMatcher{}, messageMatcher{}, callbackMatcher{}}
