// Package lease tells when a host may have started scripts that no store knows.
//
// An agent admits a script before a store has its registration. It therefore holds a lease, which two stores have
// saved, and renews it with the age of its oldest unsaved registration. A lease that is neither renewed nor closed
// has a window, in which its host may have started any script. Package recording turns that into a gap.
//
// Each store has a Table. Copies of a lease merge in any order, so the tables need no quorum among themselves.
package lease

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// RenewalInterval is the time between two renewals.
	RenewalInterval = 2 * time.Second
	// SilenceTimeout is the Lease.Silence from which a lease has a window.
	SilenceTimeout = 10 * time.Second
	// Term is the Lease.Silence at which the window ends. Without it, one lost host would mark all later runs.
	Term = 15 * time.Minute
	// Lifetime is how long after its last renewal the stores keep a lease.
	Lifetime = 30 * 24 * time.Hour

	maxNameSize = 255
)

// Renewal is the payload of storerpc.MethodRenewLease.
type Renewal struct {
	// ID stays the same for as long as each agent of the host finds all that the previous one had not saved.
	ID   string `json:"id"`
	Host string `json:"host"`
	// Generation counts the agents that have held the lease, and Nonce identifies the latest.
	Generation uint64 `json:"generation"`
	Nonce      uint64 `json:"nonce"`
	// Sequence counts the renewals of that agent.
	Sequence uint64 `json:"sequence"`
	// UnsavedAge is the time since the admission of the oldest script whose registration is not saved, or 0.
	UnsavedAge time.Duration `json:"unsaved_age,omitempty"`
	// IsClosed says that all registrations are saved, and that the agent admits no further script.
	IsClosed bool `json:"closed,omitempty"`
}

func (r *Renewal) validate() error {
	if r.ID == "" || len(r.ID) > maxNameSize || len(r.Host) > maxNameSize || r.UnsavedAge < 0 {
		return fmt.Errorf("lease has an ID of %d bytes, a host of %d bytes and the unsaved age %v; "+
			"expected 1 to %d, at most %[4]d, and at least 0", len(r.ID), len(r.Host), r.UnsavedAge, maxNameSize)
	}
	return nil
}

func (r *Renewal) compareVersion(other *Renewal) int {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Sequence, other.Sequence))
}

// Lease is the latest renewal that a store knows. Its times are on the clock of the store that received it.
type Lease struct {
	Renewal
	// Owner is the name in the agent's certificate.
	Owner       string    `json:"owner"`
	RenewalTime time.Time `json:"renewal_time"`
	// Silence is how long a store has run since then. An outage of the stores does not count.
	Silence time.Duration `json:"silence,omitempty"`
	// EndTime is zero until the host has opened another lease, or Silence has reached Term.
	EndTime time.Time `json:"end_time,omitzero"`
}

// GetStartTime returns the time before which all scripts of the lease are registered on two stores.
func (l *Lease) GetStartTime() time.Time { return l.RenewalTime.Add(-l.UnsavedAge) }

// HasWindow reports whether the host may have started unknown scripts from GetStartTime to EndTime.
func (l *Lease) HasWindow() bool { return l.isSilentFor(SilenceTimeout) }

func (l *Lease) isSilentFor(duration time.Duration) bool {
	return !l.IsClosed && (l.Silence >= duration || !l.EndTime.IsZero())
}

// Overlaps reports whether the lease has a window that overlaps the period from startTime to endTime.
func (l *Lease) Overlaps(startTime, endTime time.Time) bool {
	return l.HasWindow() && !endTime.Before(l.GetStartTime()) && (l.EndTime.IsZero() || startTime.Before(l.EndTime))
}

// mergeCopies returns the later of two copies of a lease, or the union of what is known about the same renewal.
func mergeCopies(first, second Lease) Lease {
	switch order := first.compareVersion(&second.Renewal); {
	case order < 0:
		return second
	case order == 0:
		first.Silence = max(first.Silence, second.Silence)
		first.RenewalTime = selectEarlier(first.RenewalTime, second.RenewalTime)
		first.EndTime = selectEarlier(first.EndTime, second.EndTime)
	}
	return first
}

// selectEarlier ignores a zero time.
func selectEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

// Set is the response to storerpc.MethodListLeases, and the content of a Table's file.
type Set struct {
	// KnownSince is the time from which on no lease is forgotten. It is zero if no store has answered.
	KnownSince time.Time `json:"known_since"`
	// Leases has the key Owner, a space and ID.
	Leases map[string]Lease `json:"leases"`
}

// Merge adds other to s.
func (s *Set) Merge(other Set) {
	s.KnownSince = selectEarlier(s.KnownSince, other.KnownSince)
	if s.Leases == nil {
		s.Leases = map[string]Lease{}
	}
	for key, added := range other.Leases {
		if known, isKnown := s.Leases[key]; isKnown {
			added = mergeCopies(known, added)
		}
		s.Leases[key] = added
	}
}

// ListKeys returns the sorted keys of Leases.
func (s *Set) ListKeys() []string { return slices.Sorted(maps.Keys(s.Leases)) }

// ListHosts returns the sorted hosts that may have started unknown scripts from startTime to endTime.
func (s *Set) ListHosts(startTime, endTime time.Time) (hosts []string) {
	for _, known := range s.Leases {
		if known.Overlaps(startTime, endTime) {
			hosts = append(hosts, known.Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
