package agent

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"time"

	"reprise/internal/capture/sites"
	"reprise/internal/model/event"
	"reprise/internal/model/processor"
)

// startSiteServer serves the instruction sites next to the admission socket, under a name of the same length.
func (a *Agent) startSiteServer() (err error) {
	identity := a.options.Processor
	if identity == nil {
		identity = processor.GetHost()
	}
	a.encodedProcessor = identity.Encode()
	a.sources.mounts.updateIfDue(time.Now())
	a.logIfFailed("cannot load the hashes of sent files",
		a.files.sentHashes.loadRecords(filepath.Join(a.options.RingDirectory, sentHashesName)))
	socketPath := strings.TrimSuffix(a.options.SocketPath, ".sock") + ".scan"
	if a.sites, err = sites.StartServer(a.options.RingDirectory, socketPath, a.options.Processor, a.logger); err == nil {
		a.sites.SetMessageHandler(a.receiveMessage)
		a.sites.SetFileHandler(a.receiveFile)
	}
	return err
}

func (a *Agent) receiveMessage(message []byte, files []*os.File) error {
	var id event.ScriptID
	if len(message) == 1+hex.EncodedLen(len(id)) && sites.Request(message[0]) == sites.RequestExcludePipe {
		if _, err := hex.Decode(id[:], message[1:]); err == nil {
			return a.excludePipe(id, files[0])
		}
	}
	return a.saveCheckpoint(message, files)
}

func (a *Agent) receiveFile(request sites.Request, sent *os.File, uid uint32) {
	switch request {
	case sites.RequestScan:
		a.files.addScannedFile(sent, uid)
	case sites.RequestKeepMapped:
		a.logIfFailed("cannot keep the mapped file of a container", a.files.addSentFile(sent, uid))
	case sites.RequestKeepSource:
		a.logIfFailed("cannot keep a large file that a script reads", a.sources.addSource(sent, uid))
	case sites.RequestReleaseFile:
		a.logIfFailed("cannot close a mapped file for a lease", a.files.releaseFile(sent))
	case sites.RequestCloseFiles:
		a.files.waitUntilCopied(uid)
	default:
	}
}

// closeSiteServer leaves the tables to the scripts that still run.
func (a *Agent) closeSiteServer() {
	if a.sites == nil {
		return
	}
	a.logIfFailed("cannot close the table of instruction sites", a.sites.Close())
	if rings, _ := filepath.Glob(filepath.Join(a.options.RingDirectory, "*"+ringSuffix)); len(rings) == 0 { // the patterns are valid
		tables, _ := filepath.Glob(filepath.Join(a.options.RingDirectory, sites.TablePattern))
		for _, path := range append(tables, filepath.Join(a.options.RingDirectory, sentHashesName)) {
			a.logIfFailed("cannot remove a table from the ring directory", os.RemoveAll(path))
		}
	}
}
