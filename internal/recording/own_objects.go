package recording

import (
	"context"
	"errors"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// FindOnlyRun returns the run of which a recording has all its streams. It returns "" if there is none, or if id is no manifest.
func (c *Catalog) FindOnlyRun(ctx context.Context, id Hash) (string, error) {
	encoded, err := c.fetchBlob(ctx, event.Hash(id))
	if errors.Is(err, quorum.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	manifest, _ := parseManifest(encoded)
	if manifest == nil || len(manifest.Runs) > 1 || slices.ContainsFunc(manifest.Streams, func(stream Stream) bool { return stream.Run != manifest.Runs[0] }) {
		return "", nil
	}
	return manifest.Runs[0], nil
}

// SelectOwnObjects returns the objects of run that have nothing of another run, which excludes those of combinations.
// isOwn caches the decision for each recording.
func (c *Catalog) SelectOwnObjects(ctx context.Context, run *quorum.Run, isOwn map[Hash]bool) (selected []quorum.Object, _ error) {
	for _, listed := range run.ListObjects() {
		id, isOfRecording := getRecordingID(listed)
		if isOfRecording && !isOwn[id] && hasManifest(run, id) { // a summary is no evidence, since any reader can write one
			owner, err := c.FindOnlyRun(ctx, id)
			if err != nil {
				return nil, err
			}
			isOwn[id] = owner == run.Name
		}
		if !isAliasRecord(listed) && (!isOfRecording || isOwn[id]) {
			selected = append(selected, listed)
		}
	}
	return selected, nil
}

// IsManifestLink reports whether key is that of the link which a seal saves.
func IsManifestLink(key object.Key) bool {
	listed := quorum.Object{Info: object.Info{Key: key}}
	id, isOfRecording := getRecordingID(listed)
	return key.Kind == object.KindLink && isOfRecording && listed.GetLabel() == id.String()+manifestLabel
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
