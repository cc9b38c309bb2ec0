package recording

// This file tells whose data a run and its objects have, from which package visibility decides who may read them.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// Origin is the host and the labels, each KEY=VALUE, that an agent has reported for a script.
type Origin struct {
	Host   string
	Labels []string
}

// Provenance describes the scripts of a recording, a checkpoint of scans, or a snapshot of a run.
type Provenance struct {
	// Origins has an element for each script. It is zero for one whose registration is absent.
	Origins map[event.ScriptID]Origin
	// Runs are the sorted runs that the data is from.
	Runs []string
}

// ListLabels returns each KEY=VALUE of a script.
func ListLabels(script *event.Script) (labels []string) {
	for key, value := range script.Labels {
		if !strings.Contains(key, "=") { // otherwise it is a whole label, whose key a later label has too
			key += "=" + value
		}
		labels = append(labels, key)
	}
	return labels
}

// addOrigins gives each step the labels of the script that it is part of, unless that is of another host.
func addOrigins(origins map[event.ScriptID]Origin, scripts []event.Script) {
	owners := event.MapOwners(scripts)
	for index := range scripts {
		script := &scripts[index]
		origin := Origin{script.Host, ListLabels(script)}
		if owner := owners[script.ID]; script.IsStep() && owner.ID != script.ID && owner.Host == script.Host {
			origin.Labels = append(origin.Labels, ListLabels(owner)...)
		}
		origins[script.ID] = origin
	}
}

func (m *Manifest) getProvenance() *Provenance {
	provenance := &Provenance{Origins: map[event.ScriptID]Origin{}, Runs: slices.Clone(m.Runs)}
	addOrigins(provenance.Origins, m.Scripts)
	delete(provenance.Origins, event.ScriptID{}) // see newMissingScripts
	for _, stream := range m.Streams {
		provenance.Runs = append(provenance.Runs, stream.Run)
	}
	slices.Sort(provenance.Runs)
	provenance.Runs = slices.Clone(slices.Compact(provenance.Runs))
	return provenance
}

func getScannedProvenance(runName string, scans map[string]*streamScan) *Provenance {
	origins := map[event.ScriptID]Origin{}
	for _, scan := range scans {
		for key := range scan.Processes {
			origins[key.Script] = Origin{}
		}
	}
	var scripts []event.Script
	for _, scan := range scans {
		scripts = slices.AppendSeq(scripts, maps.Values(scan.Scripts))
		for _, refusal := range scan.Refusals {
			scripts = append(scripts, refusal.Script)
		}
	}
	addOrigins(origins, scripts)
	return &Provenance{Origins: origins, Runs: []string{runName}}
}

// ReadRecordingProvenance returns nil if id is absent or is no manifest.
func (c *Catalog) ReadRecordingProvenance(ctx context.Context, id Hash) (*Provenance, error) {
	encoded, err := c.fetchBlob(ctx, event.Hash(id))
	if errors.Is(err, quorum.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if err := processBudget.Load().checkSize(textMemoryFactor * uint64(len(encoded))); err != nil {
		return nil, err
	}
	if manifest, _ := parseManifest(encoded); manifest != nil {
		return manifest.getProvenance(), nil
	}
	return nil, nil
}

// ScanRunProvenance reads the segment headers of a snapshot, from its latest checkpoint on. It returns nil if a stream
// cannot be decoded or no longer exists.
func (c *Catalog) ScanRunProvenance(ctx context.Context, run *quorum.Run) (*Provenance, error) {
	scanner := &runScanner{client: c.client, isOutline: true}
	err := scanner.scanRun(ctx, run)
	if _, isUndecodable := errors.AsType[undecodableError](err); isUndecodable || errors.Is(err, quorum.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return getScannedProvenance(run.Name, scanner.scans), nil
}

// ReadScanProvenance returns that of an object for which IsScanCheckpoint holds, or nil if it cannot be read.
func (c *Catalog) ReadScanProvenance(ctx context.Context, checkpoint quorum.Object) *Provenance {
	scans, err := (&runScanner{client: c.client, isOutline: true}).readCheckpoint(ctx, checkpoint)
	if err != nil {
		return nil
	}
	return getScannedProvenance(checkpoint.Run, scans)
}

// GetRecordingID returns the recording that the object key belongs to.
func GetRecordingID(key object.Key) (id Hash, isFound bool) {
	return getRecordingID(quorum.Object{Info: object.Info{Key: key}})
}

// IsManifestLink reports whether key is that of a link which a seal saves.
func IsManifestLink(key object.Key) bool {
	listed := quorum.Object{Info: object.Info{Key: key}}
	id, isOfRecording := getRecordingID(listed)
	return key.Kind == object.KindLink && isOfRecording && listed.GetLabel() == id.String()+manifestLabel
}

// IsScanCheckpoint reports whether key is that of a checkpoint of scans, which can outlast some of its streams.
func IsScanCheckpoint(key object.Key) bool {
	return hasKindAndPrefix(key, object.KindDerived, checkpointPrefix)
}

// IsHoldRecord reports whether key is that of a HoldRecord.
func IsHoldRecord(key object.Key) bool { return hasKindAndPrefix(key, object.KindRecord, holdPrefix) }

// IsCombinationRecord reports whether key is that of the name of a combination, or of a promise to one.
func IsCombinationRecord(key object.Key) bool {
	return hasKindAndPrefix(key, object.KindRecord, aliasPrefix, coverageRecord)
}

// IsWrittenByScopedReader reports whether sealing, opening, marking, pinning or checkpointing one run needs to save
// key. That excludes what the stores or other readers would take as evidence about data that its writer cannot see.
func IsWrittenByScopedReader(key object.Key) bool {
	return key.Kind == object.KindPin || IsManifestLink(key) || hasKindAndPrefix(key, object.KindDerived, memoryPrefix) ||
		hasKindAndPrefix(key, object.KindRecord, summaryPrefix, repackPrefix, markRecord)
}

func hasKindAndPrefix(key object.Key, kind object.Kind, prefixes ...string) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(key.Name, prefix) }
	return key.Kind == kind && slices.ContainsFunc(prefixes, hasPrefix)
}

// ListStrayDerived returns the windows and memory checkpoints of a snapshot whose stream it lacks.
func ListStrayDerived(run *quorum.Run) []quorum.Object { return selectStrayDerived(run) }

// ListAgentLinks returns the links that have the code and payloads of the streams of a snapshot.
func ListAgentLinks(run *quorum.Run) (links []quorum.Object) {
	table, isAgentListed := newLinkTable(run), map[string]bool{}
	for _, stream := range run.Streams {
		links = append(links, table.byStream[stream.Name]...)
		if agent := storerpc.GetOwner(stream.Name); agent != "" && !isAgentListed[agent] {
			isAgentListed[agent], links = true, append(links, table.byAgent[agent]...)
		}
	}
	return links
}

// noteScope tells the holder of a limited certificate that a search of all runs is not complete.
func (c *Catalog) noteScope() {
	if scope := c.client.GetScope(); scope != "" {
		c.notify("the certificate is limited to %s: runs with any other script are hidden", scope)
	}
}
