// Package scenario derives from a recording what is needed to run some of its scripts again: their commands, hosts and files,
// which of them followed one another, the order of their requests, the fault that they met, and the state of their peers.
package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"reprise/internal/check/attempt"
	"reprise/internal/check/proxy"
	"reprise/internal/check/search"
	"reprise/internal/debug/inspect"
	"reprise/internal/replay/scratch"
)

// UsageError is a mistake in the options.
type UsageError struct{ Reason string }

func (e *UsageError) Error() string { return e.Reason }

// NewUsageError returns a *UsageError.
func NewUsageError(format string, arguments ...any) error {
	return &UsageError{fmt.Sprintf(format, arguments...)}
}

// Options configure Build.
type Options struct {
	// Scripts are the indexes of the first processes of the scripts to run.
	Scripts []int
	Routes  []scratch.Route
	// OwnProcessCount is the number of processes of the run itself, which precede those of other runs.
	OwnProcessCount int
	// HasSetup says that a command of the user resets the scratch services.
	HasSetup bool
	// IsConcurrent reports whether a script may overlap others of which that is true, although it did not. It may be nil.
	IsConcurrent func(name string) bool
}

// Scenario is the unedited scripts with what the recording shows of them.
type Scenario struct {
	attempt.Scenario
	Faults []Fault
	// Endings are the recorded ones, by script.
	Endings []attempt.Ending
	// RefusedAddresses are those to which a recorded connect failed.
	RefusedAddresses map[string]bool
	// BackgroundCount is the number of requests in Backgrounds, and SkippedCount that of the writes that could not be included.
	BackgroundCount, SkippedCount int
	// Logins has the different login requests of each route.
	Logins map[int][][]byte
	// UnseededKeys are those that the scripts found, and whose values the recording does not show.
	UnseededKeys []string

	// originals has each version of each recorded file, by its path on this machine.
	originals map[string][][]byte
	seeds     map[int]*seed // by route
	hints     []search.Hint
	// isChanged has the paths that the scripts changed, and isRenamed those whose directory entry they changed.
	isChanged, isRenamed map[string]bool
	// leftoverPaths are the files that start as the recorded scripts left them on this machine.
	leftoverPaths []string
}

// builder holds the state of Build.
type builder struct {
	Scenario
	analyzer *inspect.Analyzer
	options  Options
	recorded []*recordedScript
	// routeIndexes is keyed by traffic.Channel.ID.
	routeIndexes map[uint64]int
	requests     []*recordedRequest // of the selected scripts, in order of time
	hostEntries  []string
}

// Build reads the recording.
func Build(ctx context.Context, analyzer *inspect.Analyzer, options Options) (*Scenario, error) {
	b := &builder{analyzer: analyzer, options: options, routeIndexes: map[uint64]int{}}
	b.RefusedAddresses, b.Logins, b.originals = map[string]bool{}, map[int][][]byte{}, map[string][][]byte{}
	b.isChanged, b.isRenamed = map[string]bool{}, map[string]bool{}
	for _, step := range []func(context.Context) error{
		b.readScripts, b.addPrivateRoutes, b.addRoutes, b.readRequests, b.addHosts, b.addBackgrounds,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	b.MentionsFileAges = (&Edit{Scenario: b.Scenario.Scenario}).matchOwnCode(getFileAgePattern())
	if options.HasSetup {
		return &b.Scenario, nil
	}
	return &b.Scenario, b.addSeeds()
}

// orderScripts keeps the order of scripts that followed one another, and lets a server listen before the scripts that started after that.
func (b *builder) orderScripts() {
	isConcurrent := func(index int) bool {
		return b.options.IsConcurrent != nil && b.options.IsConcurrent(b.Scripts[index].Name)
	}
	for index, later := range b.recorded {
		script := &b.Scripts[index]
		for earlierIndex, earlier := range b.recorded[:index] {
			switch {
			case isConcurrent(index) && isConcurrent(earlierIndex):
			case earlier.end.Before(later.start) && !b.Scripts[earlierIndex].IsDaemon:
				script.Predecessors = append(script.Predecessors, earlierIndex)
			case !earlier.listenTime.IsZero() && earlier.listenTime.Before(later.findFirstContact()):
				script.Servers = append(script.Servers, earlierIndex)
			}
		}
		if index > 0 {
			script.Phase = b.Scripts[index-1].Phase
		}
		if index > 0 && len(script.Predecessors) == index {
			last := slices.MaxFunc(b.recorded[:index], func(first, second *recordedScript) int { return first.end.Compare(second.end) })
			script.Phase, b.Pauses = script.Phase+1, append(b.Pauses, later.start.Sub(last.end))
		}
	}
}

// findFirstContact returns the time of the first connect, before which nothing could have told the script that a server is ready.
func (s *recordedScript) findFirstContact() time.Time {
	if s.connectTime.IsZero() {
		return s.start
	}
	return s.connectTime
}

func (b *builder) generateKeys() (err error) {
	isEncrypted := func(route scratch.Route) bool {
		return route.Component != nil && route.Component.Statistics.IsEncrypted
	}
	b.Keys, err = proxy.GenerateKeys(
		slices.ContainsFunc(b.options.Routes, func(route scratch.Route) bool { return isEncrypted(route) && isDevice(route) }),
	)
	return err
}
