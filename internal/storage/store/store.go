// Package store is one log store: a replica of the objects of package object.
//
// # On disk
//
// An object that is large or still changes is open: it is one append-only file, objects-X/HASH, named by the hash of its key:
//
//	 0  "RPOBJEC", format version 1
//	 8  slot: a position up to which the file is known to be synced, and a CRC-32C that is mixed with a stamp (inventory.go)
//	61  key and a CRC-32C
//	    entries
//
// A stream of millions of segments is therefore one file and one map entry, is
// read sequentially, and is freed by one unlink. Files describe themselves.
//
// A large append is written to its file and made durable by a sync of that file.
// A small one is copied to journal/NUMBER, so that one sync confirms appends to
// any number of files, and under load it reaches its own file later (buffer.go):
//
//	0  u32  CRC-32C of the rest of the record
//	4  u32  length of what follows
//	8       version 1, key, starting position, entries
//
// A checkpoint moves small objects that have stopped changing to the archive (archive.go), where they need
// neither a file nor memory. It syncs the other files and deletes the journal. Recovery opens the archive's index,
// reads the header of each file, verifies the entries past its slot and replays the journal.
//
// # Replication
//
// A starting store cannot tell whether its disk is old, so it draws a new
// incarnation and reports absent objects as unknown until it has caught up from
// both peers (backlog.go). It confirms writes meanwhile: package quorum counts
// two confirmations only if each names the other's incarnation. Anti-entropy
// keeps following each peer's changes (peer.go, feed.go), and a scrubber repairs damage
// in place from a peer (scrub.go).
//
// # Removal
//
// A tombstone deletes objects only with the approval of an administrator or of two
// stores (approval.go), and is forgotten once no disk can lack it (epoch.go).
// Objects of a backup that may have missed a forgotten one are quarantined (quarantine.go).
// Restored objects are copied before the tombstones of a later backup take effect (contacts.go).
package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/transport"
	"reprise/internal/storage/audit"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	checkpointRetryDelay = time.Second
	sweepInterval        = time.Second
	minRecoveryDelay     = 100 * time.Millisecond
	maxRecoveryDelay     = 10 * time.Second
)

var errStopped = errors.New("store is stopping")

// Disk holds a store's files.
type Disk = disk.Disk

// Options configures a Store. Zero values select the defaults.
type Options struct {
	Name      string
	Directory string
	Identity  *pki.Identity
	// Tasks may be nil. It takes the tasks of followers on the store's port.
	Tasks transport.StreamService
	// Peers are the other two stores of the group.
	Peers []storerpc.Endpoint
	// Groups are those of the store's configuration, with its own. Without them it accepts data without joining.
	Groups []storerpc.Group
	// Retention and MinRetention are the settings that the store reports in its status.
	Retention, MinRetention time.Duration
	// FailureRulesHash is reported there too.
	FailureRulesHash string
	// RevocationPath names a revocation file of package pki, which is read again every second.
	RevocationPath string
	// RevocationCachePath names such a file outside Directory, to which the store copies its revocations, so that a restore undoes none.
	RevocationCachePath string
	// ReadsNeedPeer makes the store refuse readers while it could have missed a revocation.
	ReadsNeedPeer bool
	// FormerGroups are those that earlier data directories of this store have listed.
	FormerGroups []storerpc.Group
	// MinFreeBytes is the free space below which new data is refused. The default is 256 MiB.
	MinFreeBytes uint64
	// ReserveFileCount is the number of files that hold space for pins and removals (reserve.go). The default is none.
	ReserveFileCount int
	// MaxStoredBytes is the size of all objects from which new data is refused. The default is no limit.
	MaxStoredBytes uint64
	// GetTemporaryBytes, if not nil, returns the size of the files on the disk that are deleted when saves need their space.
	GetTemporaryBytes func() uint64
	// ScrubInterval is the pause between scrubs of all objects. The default is 24 hours.
	ScrubInterval time.Duration
	// ScrubBytesPerSecond limits a scrub. The default is 32 MiB.
	ScrubBytesPerSecond int
	// DirectSyncSize is the size from which an append bypasses the journal. The default is 128 KiB.
	DirectSyncSize int
	// TombstoneMergeCount is the number of small tombstones that are merged into one. The default is 256.
	TombstoneMergeCount int
	// LargeTombstoneSize is the size from which a tombstone is archived instead of merged. The default is 64 KiB.
	LargeTombstoneSize int
	// ArchiveCount is the number of small objects from which a checkpoint archives them. The default is 256.
	ArchiveCount int
	// ArchiveDelay is the time after which fewer are archived too. The default is 10 minutes. A file-by-file copy of the
	// directory can miss an object that moves meanwhile, so objects should move while they are recent.
	ArchiveDelay time.Duration
	// CheckpointInterval is the longest time between two checkpoints. The default is 30 s.
	CheckpointInterval time.Duration
	// ExpiryLease is how long after its intent an expiry may still remove a run. The default is 5 s.
	ExpiryLease time.Duration
	// EpochLength is the least length of an epoch, four to five of which a tombstone lasts. The default is 7 days.
	EpochLength time.Duration
	// CheckRemoval returns nil if this store's retention policy allows the removals from a run, which another
	// store has proposed. Without it, the store approves nothing.
	CheckRemoval func(ctx context.Context, run string, removals []object.Removal) error
	// SearchStarts, if not nil, serves storerpc.MethodSearchStarts.
	SearchStarts func(ctx context.Context, query []byte) ([]byte, error)
	// SearchRuns, if not nil, serves storerpc.MethodSearchRuns.
	SearchRuns func(ctx context.Context, query []byte) ([]byte, error)
	// ServeLeases, if not nil, serves the methods in storerpc/leases.go.
	ServeLeases func(callerName string, method storerpc.Method, payload []byte) ([]byte, error)
	// ListLostRuns, if not nil, returns the LostRunNames and the LostRunCount of the status.
	ListLostRuns func() (names []string, count int)
	// Visibility, if not nil, lets the store serve certificates that have a pki.Scope.
	Visibility Visibility
	// AuditLog, if not nil, gets the reads and removals of users and workers.
	AuditLog *audit.Log
	// ClassifyObject, if not nil, names the categories of the metric of the stored bytes.
	ClassifyObject Classifier
	Logger         *slog.Logger
	Registerer     prometheus.Registerer

	// Disk, Dialer and Signer replace Directory, TLS connections and Identity, for tests.
	Disk   Disk
	Dialer storerpc.Dialer
	Signer storerpc.Signer
}

func (o Options) withDefaults() Options {
	o.MinFreeBytes = cmp.Or(o.MinFreeBytes, 256<<20)
	o.ScrubInterval = cmp.Or(o.ScrubInterval, 24*time.Hour)
	o.ScrubBytesPerSecond = cmp.Or(o.ScrubBytesPerSecond, 32<<20)
	o.DirectSyncSize = min(cmp.Or(o.DirectSyncSize, 128<<10), maxJournalRecordSize/2)
	o.TombstoneMergeCount = max(cmp.Or(o.TombstoneMergeCount, 256), 2)
	o.LargeTombstoneSize = cmp.Or(o.LargeTombstoneSize, 64<<10)
	o.ArchiveCount = cmp.Or(o.ArchiveCount, 256)
	o.ArchiveDelay = cmp.Or(o.ArchiveDelay, 10*time.Minute)
	o.CheckpointInterval = cmp.Or(o.CheckpointInterval, 30*time.Second)
	o.ExpiryLease = cmp.Or(o.ExpiryLease, 5*time.Second)
	o.EpochLength = cmp.Or(o.EpochLength, 7*24*time.Hour)
	return o
}

// Store serves one incarnation after another from one disk.
type Store struct {
	environment
	connections       [2]storerpc.Connection
	loadedRevocations atomic.Pointer[pki.Revocations]
	engine            atomic.Pointer[engine]
	diskProbe         diskProbe
	workers           workerRegistry
	authorityUses     sync.Map // see noteAuthority
	copyWarning       string   // see storerpc.Status
}

// Open locks the data directory and recovers its contents. The caller must then call Run or Serve.
func Open(options Options) (*Store, error) {
	s := &Store{}
	s.disk, s.startTime, s.logger = options.Disk, time.Now(), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if len(options.Peers) != len(s.connections) {
		return nil, fmt.Errorf("store %q has %d peers, expected %d", options.Name, len(options.Peers), len(s.connections))
	}
	if identity := options.Identity; identity != nil && (identity.Role != pki.RoleStore || identity.Name != options.Name) {
		return nil, fmt.Errorf("certificate is for %s %q, expected store %q", identity.Role, identity.Name, options.Name)
	}
	options = options.withDefaults()
	options.Signer = storerpc.SelectSigner(options.Signer, options.Identity)
	if options.Dialer == nil {
		options.Dialer = storerpc.NewDialer(options.Identity, func(_ context.Context, peer pki.Principal) (bool, error) {
			return s.engine.Load().isRevoked(peer), nil
		})
	}
	s.options = options
	if err := s.loadRevocations(); err != nil {
		return nil, err
	}
	if s.disk == nil {
		err := checkBackupGroup(options)
		if err != nil {
			return nil, err
		}
		if s.disk, err = disk.Lock(options.Directory); err != nil {
			return nil, err
		}
		if s.copyWarning = loadCopyWarning(options.Directory); s.copyWarning != "" {
			s.logger.Warn("the data directory is a copy that may lack runs", "reason", s.copyWarning)
		}
		if err := syncCopiedFiles(s.disk, options.Directory); err != nil {
			s.logger.Error("cannot sync the data directory; if it was just restored, a power loss can damage it", "error", err)
		}
		markRunning(options.Directory, options.Name)
	}
	for index, endpoint := range options.Peers {
		s.connections[index] = options.Dialer(endpoint)
	}
	s.engine.Store(newEngine(s)) // for a scrape of the metrics during recovery
	s.metrics = newMetrics(options.Registerer, s.GetStatus)
	s.quarantine.parent, s.quarantine.logger = s.disk, s.logger.With("directory", quarantineDirectory)
	s.quarantine.loadSize()
	s.recoverEngine()
	if options.Registerer != nil && options.ClassifyObject != nil {
		options.Registerer.MustRegister(newUsageCollector(s))
	}
	return s, nil
}

// loadEngine reads the disk into a new engine, and sets its recoveryErr.
func (s *Store) loadEngine() *engine {
	e := newEngine(s)
	isOverlaid, lineageErr := e.recoverLineage()
	e.loadInventory(isOverlaid)
	isIndexDamaged := isOverlaid || errors.Is(s.engine.Load().getIndexError(), lsm.ErrDamaged)
	e.recoveryErr = errors.Join(lineageErr, e.recoverState(isIndexDamaged), e.loadEpoch())
	e.loadContacts()
	for index, cursor := range e.getPeerCursors() {
		e.peers[index].backlog.resumeAt(cursor)
	}
	if _, wasStale := s.engine.Load().getStaleDiskError(); wasStale {
		e.epoch.isAdmitted.Store(false)
	}
	return e
}

// recoverEngine starts a new incarnation. If the disk refuses writes, the
// incarnation has failed from the start and serves only reads of what it has.
func (s *Store) recoverEngine() {
	start := time.Now()
	e := s.loadEngine()
	if e.recoveryErr != nil {
		e.fail(e.recoveryErr)
	} else if err := e.saveLineage(); err != nil {
		s.logger.Warn("cannot save the lineage; the next checkpoint retries", "error", err)
	}
	s.engine.Store(e)
	status := e.getStatus()
	s.logger.Info("recovered", "incarnation", status.Incarnation, "objects", status.ObjectCount, "bytes", status.StoredBytes, "duration", time.Since(start))
}

// Serve is Run with a TLS server on listener.
func (s *Store) Serve(ctx context.Context, listener net.Listener) {
	server := transport.Server{
		Identity: s.options.Identity, Protocol: storerpc.Protocol, Logger: s.logger,
		Handler: s.handleMessage, HasSmallReply: storerpc.HasSmallReply, Streams: s.options.Tasks,
	}
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, listener) })
	s.Run(ctx)
	serving.Wait()
}

func (s *Store) handleMessage(caller pki.Principal, message []byte, reply func(parts ...[]byte)) {
	respond := func(response *storerpc.Response) { reply(response.Encode()...) }
	if request, err := storerpc.DecodeRequest(message); err != nil {
		respond(&storerpc.Response{Code: storerpc.CodeInvalid, Message: err.Error()})
	} else {
		s.HandleRequest(caller, request, respond)
	}
}

// HandleOwnRequest is storerpc.Connection.Send for a client in this process that has the store's identity.
// Requests may take effect in any order.
func (s *Store) HandleOwnRequest(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	go s.handleMessage(*s.options.Identity.GetCurrentPrincipal(), joinParts(request.Encode()), func(parts ...[]byte) {
		onResponse(storerpc.DecodeResponse(bytes.Join(parts, nil)))
	})
}

// Run replicates, scrubs and checkpoints until ctx ends, and then closes the
// store. After a disk error it recovers a new incarnation.
func (s *Store) Run(ctx context.Context) {
	defer s.closeResources()
	var probing sync.WaitGroup
	probing.Go(func() { s.runDiskProbe(ctx) })
	defer probing.Wait()
	for delay := minRecoveryDelay; ; delay = min(2*delay, maxRecoveryDelay) {
		e, start := s.engine.Load(), time.Now()
		e.runTasks(ctx)
		stale, isStale := e.getStaleDiskError()
		if isStale {
			s.logger.Warn(stale.Error(), "epoch", e.epoch.number.Load(), "peer_epoch", stale.peerEpoch)
		} else if ctx.Err() == nil {
			s.metrics.failures.Inc()
			s.logger.Error("disk failed; refusing writes until recovery", "error", context.Cause(e.ctx))
		}
		if time.Since(start) > maxRecoveryDelay || errors.Is(context.Cause(e.ctx), errDiscarded) { // a discard is progress
			delay = minRecoveryDelay
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
		e.tasks.closeAndWait()
		if isStale && ctx.Err() == nil {
			if err := s.renewStaleDisk(ctx, stale.peerEpoch); err != nil {
				s.logger.Error("cannot finish the quarantine, and will retry", "error", err)
			}
		}
		if ctx.Err() != nil {
			return
		}
		s.recoverEngine()
	}
}

func (s *Store) closeResources() {
	s.updateRevocationCache()
	for _, connection := range s.connections {
		connection.Close()
	}
	if directory, isOwned := s.disk.(*disk.Directory); isOwned {
		markStopped(s.options.Directory)
		directory.Unlock()
	}
}

// GetStatus describes the current incarnation.
func (s *Store) GetStatus() storerpc.Status { return s.engine.Load().getStatus() }

// CheckHealth returns nil if the store accepts writes and has caught up from
// both peers. From then on the group survives the loss of another disk.
func (s *Store) CheckHealth() error {
	e := s.engine.Load()
	if err := context.Cause(e.ctx); err != nil {
		return err
	}
	if identity := s.options.Identity; identity != nil && e.isRevoked(*identity.GetCurrentPrincipal()) {
		return fmt.Errorf("the store's certificate %s is revoked", identity.GetCurrentPrincipal().Serial)
	}
	for index, peer := range e.peers {
		if !peer.isCaughtUp.Load() {
			return fmt.Errorf("catching up from %s", s.options.Peers[index].Name)
		}
	}
	return cmp.Or(s.diskProbe.getError(), e.checkJoined(0), e.checkFreeSpace(object.KindStream))
}
