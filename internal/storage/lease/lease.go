// Package lease tells when a host may have started scripts that no store knows.
//
// An agent admits a script before a store has its registration. It therefore holds a lease, which two stores have
// saved, and renews it with the age of its oldest unsaved registration. A lease whose host is silent, or has old
// unsaved registrations, has a window, in which that host may have started any script. The window has no end until the
// host opens another lease or is retired. Package recording turns it into a gap.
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
	// SilenceTimeout is the sum of Lease.Silence and Renewal.UnsavedAge from which a lease has a window.
	SilenceTimeout = 10 * time.Second
	// Lifetime is how long the stores keep a lease that is closed or has ended. They forget no other.
	Lifetime = 30 * 24 * time.Hour

	// LocalHost is the Renewal.Host of a local cluster, since a container or a laptop may get another name at each boot.
	LocalHost = "localhost"

	lateAge     = SilenceTimeout / 2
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
	// SpoolAge is that of the oldest events that wait in the spool, or 0. Release 0.5.0 sends neither it nor HostTime.
	SpoolAge time.Duration `json:"spool_age,omitempty"`
	// HostTime is the wall clock of the host.
	HostTime time.Time `json:"host_time,omitzero"`
	// IsClosed says that all registrations are saved, and that the agent admits no further script.
	IsClosed bool `json:"closed,omitempty"`
	// IsResumable says that the host's next agent continues the closed lease, unless the host has lost its state.
	// Release 0.5.0 always opens a new one.
	IsResumable bool `json:"resumable,omitempty"`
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
	// EndTime is zero until the host has opened another lease or is retired. Release 0.5.0 also sets it after 15 minutes.
	EndTime time.Time `json:"end_time,omitzero"`
	// IsRetired says that an operator has set EndTime.
	IsRetired bool `json:"retired,omitempty"`
	// IsLate, in a response, says that the agent runs and that GetStartTime was at least lateAge ago. Unlike a window,
	// that counts an outage of the stores, so it holds for every host just after one.
	IsLate bool `json:"late,omitempty"`
	// Skew is the latest error of the host's clock, or zero.
	Skew Skew `json:"skew,omitzero"`
}

// GetStartTime returns the time before which all scripts of the lease are registered on two stores.
func (l *Lease) GetStartTime() time.Time { return l.RenewalTime.Add(-l.UnsavedAge) }

// HasWindow reports whether the host may have started unknown scripts from GetStartTime to EndTime.
func (l *Lease) HasWindow() bool { return l.isBehindBy(SilenceTimeout) && !l.IsStopped() }

// IsStopped reports whether the agent has stopped with everything saved, and no other has reported since. The host is
// probably off, so this is no window. But it may have refused scripts, or an agent that reaches no store.
func (l *Lease) IsStopped() bool {
	return l.IsClosed && l.EndTime.IsZero() && l.isBehindBy(SilenceTimeout)
}

// HasSpooledEvents reports whether the host runs, and has old events of known scripts to send.
func (l *Lease) HasSpooledEvents() bool {
	isRunning := !l.IsClosed && l.EndTime.IsZero() && l.Silence < SilenceTimeout
	return isRunning && max(l.SpoolAge, l.UnsavedAge) >= SilenceTimeout/2
}

// GetSpoolTime returns the time before which all events of the lease are saved.
func (l *Lease) GetSpoolTime() time.Time { return l.RenewalTime.Add(-max(l.SpoolAge, l.UnsavedAge)) }

// IsPending reports whether the scripts of the lease's window may still arrive.
func (l *Lease) IsPending() bool { return l.HasWindow() && l.EndTime.IsZero() }

// isCurrent reports whether a further renewal is expected.
func (l *Lease) isCurrent() bool { return l.EndTime.IsZero() && (!l.IsClosed || l.IsResumable) }

// isBehindBy reports whether the stores may lack scripts of the lease that are older than duration.
func (l *Lease) isBehindBy(duration time.Duration) bool {
	if l.IsClosed && (!l.IsResumable || l.IsRetired) {
		return false
	}
	return !l.EndTime.IsZero() || l.UnsavedAge >= duration-l.Silence
}

// Overlaps reports whether the time from GetStartTime to EndTime overlaps the period from startTime to endTime.
func (l *Lease) Overlaps(startTime, endTime time.Time) bool {
	return !endTime.Before(l.GetStartTime()) && (l.EndTime.IsZero() || startTime.Before(l.EndTime))
}

// mergeCopies returns the later of two copies of a lease, or the union of what is known about the same renewal.
func mergeCopies(first, second Lease) Lease {
	skew := first.Skew // a store that has lost its table does not know an earlier one
	if second.Skew.EndTime.After(skew.EndTime) {
		skew = second.Skew
	}
	first.Skew, second.Skew = skew, skew
	switch order := first.compareVersion(&second.Renewal); {
	case order < 0:
		return second
	case order == 0:
		first.Silence, first.IsLate = max(first.Silence, second.Silence), first.IsLate || second.IsLate
		first.IsResumable, first.IsRetired = first.IsResumable || second.IsResumable, first.IsRetired || second.IsRetired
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

// ListLateHosts returns the sorted hosts with a lease that IsLate.
func (s *Set) ListLateHosts() (hosts []string) {
	for _, known := range s.Leases {
		if known.IsLate {
			hosts = append(hosts, known.Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// ListHosts returns the sorted hosts that may have started unknown scripts from startTime to endTime.
func (s *Set) ListHosts(startTime, endTime time.Time) (hosts []string) {
	for _, known := range s.Leases {
		if known.HasWindow() && known.Overlaps(startTime, endTime) {
			hosts = append(hosts, known.Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
