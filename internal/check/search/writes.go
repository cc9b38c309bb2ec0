package search

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// Write is a change of the data of a service, or of a local object.
type Write struct {
	// Resource is a name of Footprint.Resources, or empty for a request.
	Resource string
	// Request has only the operations that change data.
	Request Request
	// Text is that of the step of a request.
	Text string
}

// HasSameTarget reports whether two writes may change the same data.
func (w *Write) HasSameTarget(other Write) bool {
	if w.Resource != "" || other.Resource != "" {
		return w.Resource == other.Resource
	}
	return w.Request.HasSameTarget(&other.Request)
}

// IsUsedBy reports whether a step uses the target of the write.
func (w *Write) IsUsedBy(step *Step) bool {
	hasSameTarget := func(request Request) bool { return w.Resource == "" && w.Request.HasSameTarget(&request) }
	return step.Footprint.Resources[w.Resource] != 0 || slices.ContainsFunc(step.Footprint.Requests, hasSameTarget)
}

// HasSameTarget reports whether two requests to one peer name the same URL or data, or one below the other.
func (r *Request) HasSameTarget(other *Request) bool {
	switch {
	case r.Peer != other.Peer:
		return false
	case r.Path != "" && other.Path != "":
		return strings.HasPrefix(r.Path, other.Path) || strings.HasPrefix(other.Path, r.Path)
	default:
		return r.IsUnknown || other.IsUnknown || haveOverlap(r.Operations, other.Operations)
	}
}

func haveOverlap(first, second []protocol.Operation) bool {
	return slices.ContainsFunc(first, func(left protocol.Operation) bool {
		return slices.ContainsFunc(second, func(right protocol.Operation) bool { return protocol.MayOverlap(&left, &right) })
	})
}

func (s *Step) listWrites() (writes []Write) {
	for name, mode := range s.Footprint.Resources {
		if mode&ModeWrite != 0 {
			writes = append(writes, Write{Resource: name})
		}
	}
	for _, request := range s.Footprint.Requests {
		request.Operations = slices.DeleteFunc(slices.Clone(request.Operations), func(next protocol.Operation) bool {
			return !next.Kind.IsMutation() || next.Kind == protocol.KindLock || next.Kind == protocol.KindUnlock
		})
		if request.MayWrite && s.Kind != KindExpiry && (request.IsUnknown || len(request.Operations) > 0) {
			writes = append(writes, Write{Request: request, Text: s.Text})
		}
	}
	return writes
}

// ListWrites returns those of all steps.
func ListWrites(steps []Step) (writes []Write) {
	for index := range steps {
		writes = append(writes, steps[index].listWrites()...)
	}
	return writes
}

// ListRacingWrites returns the writes whose targets another step uses, in an order that could have been the reverse.
func ListRacingWrites(steps []Step) (writes []Write) {
	for _, found := range newConflictOrder(steps, conflictDirect).races {
		for _, pair := range [][2]int{{found.first, found.second}, {found.second, found.first}} {
			for _, write := range steps[pair[0]].listWrites() {
				if write.IsUsedBy(&steps[pair[1]]) {
					writes = append(writes, write)
				}
			}
		}
	}
	return writes
}
