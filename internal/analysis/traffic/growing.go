package traffic

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/base/parallel"
	"reprise/internal/model/access"
	"reprise/internal/model/growing"
)

// A long run is decoded in steps while it goes on, so the number of a request must not depend on later events. In such a
// stepwise decoding, a description counts as shared only from its first use by a child on, and a request
// on a shared connection is emitted once it is complete, instead of at its send.

// Findings are what a Resolver has learned of a whole recording. With them, another gives each request
// the same number, and need not read the other processes for that.
type Findings struct {
	IsStepwise bool
	// SharingScripts are the first processes of the scripts whose processes share a connection or a lock.
	SharingScripts []int
	// RedisScripts has the texts by hash.
	RedisScripts map[string][]byte
}

// GetFindings follows the decoding of all processes.
func (r *Resolver) GetFindings() Findings {
	findings := Findings{IsStepwise: r.isStepwise, RedisScripts: r.scripts.byHash}
	for index, current := range r.families {
		if current.members[0] == index && current.hasSharedUse {
			findings.SharingScripts = append(findings.SharingScripts, index)
		}
	}
	return findings
}

// SetFindings precedes any other call.
func (r *Resolver) SetFindings(findings Findings) {
	r.isStepwise, r.scripts.byHash, r.scripts.isCurrent = findings.IsStepwise, findings.RedisScripts, true
	r.sshSource.passed.isStepwise = findings.IsStepwise
	for _, current := range r.families {
		current.isLoaded = true
	}
	for _, index := range findings.SharingScripts {
		r.families[index].isLoaded = false
	}
}

// NewGrowingResolver returns a Resolver for the source of a growing.Log. isStepwise is false if that is decoded in one step.
func NewGrowingResolver(source *access.Source, services []Service, hasSeveralHosts, isStepwise bool) *Resolver {
	resolver := &Resolver{
		source: source, sshSource: NewSSHSource(source), services: services, hasSeveralHosts: hasSeveralHosts,
		isStepwise: isStepwise, isGrowing: isStepwise,
	}
	resolver.sshSource.passed.isStepwise = isStepwise
	return resolver
}

// ExtendLog follows access.Source.AddProcesses and a change of the horizons. No other call may be running.
//
// getDecodedTime is nil unless the last step was interrupted by the end of a recording. It then returns the time of the last decoded
// event of a process, and the error is growing.ErrChanged if the rest of the step changes what those events mean.
func (r *Resolver) ExtendLog(ctx context.Context, getDecodedTime func(processIndex int) int64) error {
	r.addFamilies()
	r.sshSource.ForgetProcesses()
	if err := r.extendScripts(ctx, getDecodedTime != nil); err != nil {
		return err
	}
	if err := r.sshSource.checkPassedSockets(ctx, getDecodedTime != nil); err != nil {
		return err
	}
	return parallel.RunWithLimit(ctx, len(r.families), runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
		current := r.families[index]
		if current.members[0] != index {
			return nil
		}
		decodedTime := int64(0)
		for position := 0; getDecodedTime != nil && position < len(current.members); position++ {
			decodedTime = max(decodedTime, getDecodedTime(current.members[position]))
		}
		changeCount := current.countChanges(decodedTime)
		current.isLoaded = false
		err := current.loadShared(ctx, r)
		if err == nil && current.countChanges(decodedTime) != changeCount {
			err = fmt.Errorf("what script %s shares with its children: %w", r.source.ListProcesses()[index].Name, growing.ErrChanged)
		}
		return err
	})
}

// countChanges counts the instants up to endTime at which one member has changed the decoding of the others.
func (f *family) countChanges(endTime int64) (count int) {
	countTime := func(instant int64) {
		if instant != 0 && instant <= endTime {
			count++
		}
	}
	for _, shared := range f.descriptions {
		if endTime == 0 {
			break
		}
		countTime(shared.firstUseTime)
		if shared.isClosed {
			countTime(shared.closeTime)
		}
		if shared.connection == nil {
			continue
		}
		for _, requests := range shared.connection.requests {
			for _, request := range requests {
				countTime(request.readyTime)
			}
		}
	}
	return count
}

// VisitOpenConnections passes each connection for which Handler.OnClose has not been called, with its Statistics so far.
func (d *Decoder) VisitOpenConnections(visit func(*Connection, decode.Statistics)) {
	for _, connection := range d.listConnections() {
		statistics := d.addEncryption(connection, connection.decoder.GetStatistics())
		if connection.ssh != nil {
			statistics.Protocol, statistics.IsEncrypted = ssh.Name, true
			for _, channel := range sortConnections(slices.Collect(maps.Values(connection.ssh.channels))) {
				visit(channel, channel.decoder.GetStatistics())
			}
		}
		visit(connection, statistics)
	}
	for _, cursor := range d.sharedCursors {
		shared := d.family.descriptions[cursor.connection.SharedID]
		statistics := decode.Statistics{Protocol: shared.connection.statistics.Protocol}
		if d.isReporter(shared) {
			statistics = shared.connection.statistics
		}
		visit(cursor.connection, statistics)
	}
}

// GetRequestCount returns the number of the last request.
func (d *Decoder) GetRequestCount() uint32 { return d.request.ID.Number }

// HasSeveralHosts reports whether the scripts of the recording ran on more than one host.
func (r *Resolver) HasSeveralHosts() bool { return r.hasSeveralHosts }

// AttachFamilies completes a Resolver into which package snapshot has restored another.
func (r *Resolver) AttachFamilies(ctx context.Context) {
	for index, current := range r.families {
		if current.members[0] != index {
			continue
		}
		for _, shared := range current.descriptions {
			if c := shared.connection; c != nil && c.merged.decoder != nil {
				options := decode.Options{FindScript: r.newScriptFinder(ctx, &current.scriptError)}
				c.merged.decoder.Attach(options, c.newHandler(shared, r.isStepwise))
			}
		}
	}
}

// RestoreDecoder returns the Decoder of a process at position.
// It decodes the events since point, which may be nil, and drops their requests.
func (r *Resolver) RestoreDecoder(ctx context.Context, processIndex int, point *ResumePoint, position *access.Position) (*Decoder, error) {
	requests, err := r.OpenRequests(ctx, processIndex, point, r.NewCodec(nil), Handler{OnRequest: func(*Request) {}})
	if err != nil {
		return nil, err
	}
	defer requests.Close()
	for !requests.reader.HasReached(position) {
		current, made, err := requests.reader.ReadEvent()
		if err == nil {
			err = requests.AddEvent(ctx, current, made, requests.reader.GetTable())
		}
		if err != nil {
			return nil, err
		}
	}
	return requests.Decoder, nil
}

// ListAllConnections returns those of VisitOpenConnections, and those to the file system and the kernel.
func (d *Decoder) ListAllConnections() []*Connection {
	connections := slices.DeleteFunc([]*Connection{d.files.connection, d.kernel.connection}, func(local *Connection) bool {
		return local == nil
	})
	d.VisitOpenConnections(func(open *Connection, _ decode.Statistics) { connections = append(connections, open) })
	return connections
}
