package traffic

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/model/access"
)

// NewGrowingResolver returns a Resolver for a log to which processes and events are still being added. It decodes each
// process by itself, which is right unless IsSharedUse or PassesConnection is true of some access, or HasMissedScript becomes true.
func NewGrowingResolver(source *access.Source, services []Service, hasSeveralHosts bool) *Resolver {
	sshSource := NewSSHSource(source)
	sshSource.isGrowing = true
	return &Resolver{source: source, sshSource: sshSource, services: services, hasSeveralHosts: hasSeveralHosts}
}

// AddProcesses follows access.Source.AddProcesses. No other call may be running.
func (r *Resolver) AddProcesses() {
	r.families = append(r.families, make([]*family, len(r.source.ListProcesses())-len(r.families))...)
	r.sshSource.ForgetProcesses()
	r.scripts.isOutdated = true
}

// HasMissedScript reports whether FindScript has returned nil.
func (r *Resolver) HasMissedScript() bool { return r.scripts.hasMissed }

// IsSharedUse reports whether an access transfers bytes on a connection, or locks a file, that the process has inherited by fork,
// or starts SSH through a relay process.
func IsSharedUse(made *access.Access) bool {
	if startsPipeTunnel(made) {
		return true
	}
	description := made.Description
	return description != nil && int(description.ID.Process) != made.GetProcessIndex() && isShareable(description) &&
		(made.Entry.Call == unix.SYS_FLOCK || description.IsSocket() && (made.IsSend() || made.IsReceive()))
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
}

// GetRequestCount returns the number of the last request.
func (d *Decoder) GetRequestCount() uint32 { return d.request.ID.Number }

// HasSeveralHosts reports whether the scripts of the recording ran on more than one host.
func (r *Resolver) HasSeveralHosts() bool { return r.hasSeveralHosts }
