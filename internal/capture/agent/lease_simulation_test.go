package agent

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

var leaseScheduleCount = flag.Int("lease-schedules", 8, "the number of seeds of TestLeaseSimulation")

// leaseSimulation has real stores, tables and lease holders. It models the rings and the spool as a list of starts.
type leaseSimulation struct {
	t       *testing.T
	random  *rand.Rand
	cluster *storetest.Cluster
	tables  [quorum.GroupSize]simulatedTable
	hosts   []*simulatedHost
}

type simulatedTable struct {
	disk  *storetest.MemoryDisk
	table *lease.Table
	stop  func() // nil while the store is down
}

type simulatedHost struct {
	options    Options
	isCutOff   atomic.Bool
	bootCount  int
	agent      *Agent // nil while none runs
	stopAgent  func()
	starts     []*simulatedStart // those that the host still has
	lostStarts []*simulatedStart
	// hasLostPower says that a window of the host is no false gap.
	hasLostPower bool
}

type simulatedStart struct {
	run           string
	admissionTime time.Time
	isUnderLease  bool
	isUnconfirmed bool // its agent had not reached the stores
	isSaved       atomic.Bool
}

// cuttableConnection loses every request while its host is cut off.
type cuttableConnection struct {
	storerpc.Connection
	isCutOff *atomic.Bool
}

func (c cuttableConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if c.isCutOff.Load() {
		go onResponse(nil, errors.New("the host is cut off"))
	} else {
		c.Connection.Send(request, onResponse)
	}
}

func newLeaseSimulation(t *testing.T, seed uint64) *leaseSimulation {
	const hostCount = 4
	s := &leaseSimulation{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range s.tables {
		s.tables[index].disk = storetest.NewMemoryDisk()
	}
	s.cluster = storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		s.tables[index].table = lease.OpenTable(s.tables[index].disk)
		options.ServeLeases = s.tables[index].table.ServeRequest
	})
	for index := range s.tables {
		s.startStore(index)
	}
	for index := range hostCount {
		h := &simulatedHost{}
		identity := s.cluster.IssueIdentity(fmt.Sprint("agent", index), pki.RoleAgent)
		dial := s.cluster.NewDialer(identity)
		dialCuttable := func(endpoint storerpc.Endpoint) storerpc.Connection {
			return cuttableConnection{dial(endpoint), &h.isCutOff}
		}
		config := quorum.Config{Groups: s.cluster.Groups, Identity: identity, Dialer: dialCuttable}
		h.options = Options{
			Host: fmt.Sprint("host", index), RingDirectory: t.TempDir(), SpoolDirectory: t.TempDir(),
			Stores: s.cluster.NewConfiguredClient(config),
		}
		s.hosts = append(s.hosts, h)
		h.startAgent()
	}
	return s
}

func (s *leaseSimulation) startStore(index int) {
	if simulated := &s.tables[index]; simulated.stop == nil {
		s.cluster.StartStore(index)
		ctx, cancel := context.WithCancel(context.Background())
		client, table := s.cluster.NewClient(pki.RoleReader), simulated.table
		var running sync.WaitGroup
		running.Go(func() { table.Run(ctx, client.FetchLeases) })
		simulated.stop = func() { cancel(); running.Wait() }
	}
}

// cutStorePower keeps a random part of the writes that were not synced.
func (s *leaseSimulation) cutStorePower(index int) {
	if simulated := &s.tables[index]; simulated.stop != nil {
		simulated.stop()
		s.cluster.StopStore(index)
		simulated.stop, simulated.disk = nil, simulated.disk.CloneAfterPowerLoss(s.random, 0.5)
	}
}

func (h *simulatedHost) startAgent() {
	if h.agent != nil {
		return
	}
	a := &Agent{options: h.options, bootID: fmt.Sprint(h.bootCount), logger: slog.New(slog.DiscardHandler)}
	a.takeOverLease()
	ctx, cancel := context.WithCancel(context.Background())
	a.uploader, a.stopUploads = &uploader{ctx: ctx}, cancel
	h.agent, h.stopAgent = a, func() { cancel(); a.goroutines.Wait(); h.agent = nil }
	for _, start := range h.starts {
		h.saveRegistration(start)
	}
	a.goroutines.Go(func() { a.renewLease(ctx) })
}

func (h *simulatedHost) saveRegistration(start *simulatedStart) {
	if start.isSaved.Load() {
		return
	}
	a := h.agent
	onFinished := a.lease.addUnsaved(start.admissionTime)
	a.goroutines.Go(func() {
		const networkDelay = 80 * time.Millisecond
		if retry.SleepFor(a.uploader.ctx, networkDelay) != nil {
			return
		}
		writer, _ := a.options.Stores.OpenStream(start.run, fmt.Sprint(time.Now().UnixNano()), quorum.Position{})
		defer writer.Close()
		_, err := writer.Append(quorum.Segment{Data: []byte{1}})
		if err == nil && writer.WaitUntilSaved(a.uploader.ctx, 1) == nil {
			start.isSaved.Store(true)
			onFinished(true)
		}
	})
}

// reboot follows the end of the agent.
func (h *simulatedHost) reboot(t *testing.T, losesSpool bool) {
	h.bootCount++
	h.options.RingDirectory = t.TempDir()
	if losesSpool {
		h.options.SpoolDirectory = t.TempDir()
	}
}

func (h *simulatedHost) loseUnsavedStarts() {
	isSaved := func(start *simulatedStart) bool { return start.isSaved.Load() }
	h.lostStarts, h.starts, h.hasLostPower = append(h.lostStarts, slices.DeleteFunc(h.starts, isSaved)...), nil, true
}

func (s *leaseSimulation) takeHostStep(h *simulatedHost, mayLosePower bool) {
	a := h.agent
	switch action := s.random.IntN(10); {
	case action == 0:
		h.isCutOff.Store(!h.isCutOff.Load())
	case a == nil:
		h.startAgent()
	case action == 1: // the agent is killed
		h.stopAgent()
	case action == 2: // a clean shutdown, after which the spool has the unsaved starts
		h.stopAgent()
		a.releaseLease(true)
		losesSpool := mayLosePower && s.random.IntN(3) == 0
		if h.reboot(s.t, losesSpool); losesSpool {
			h.loseUnsavedStarts()
		}
	case action == 3 && mayLosePower:
		h.admitScript(s.random)
		h.stopAgent()
		h.reboot(s.t, s.random.IntN(2) == 0)
		h.loseUnsavedStarts()
	default:
		h.admitScript(s.random)
	}
}

func (h *simulatedHost) admitScript(random *rand.Rand) {
	start := &simulatedStart{run: fmt.Sprint(random.Uint64()), admissionTime: time.Now()}
	start.isUnderLease = h.agent.lease.isHostKnown.Load()
	start.isUnconfirmed = h.agent.lease.confirmedStartTime.Load() == nil
	h.starts = append(h.starts, start)
	h.saveRegistration(start)
}

func (s *leaseSimulation) takeStoreStep() {
	switch index := s.random.IntN(quorum.GroupSize); s.random.IntN(6) {
	case 0:
		s.cutStorePower(index)
	case 1:
		for index := range s.tables {
			s.cutStorePower(index)
		}
	default:
		for index := range s.tables {
			s.startStore(index)
		}
	}
}

// checkWindows requires a window for each lost start, and none for a host that has lost nothing.
func (s *leaseSimulation) checkWindows() (checkedCount int) {
	leases := s.cluster.NewClient(pki.RoleReader).ListLeases(s.t.Context())
	for _, h := range s.hosts {
		if hosts := leases.ListHosts(time.Time{}, time.Now()); !h.hasLostPower && slices.Contains(hosts, h.options.Host) {
			s.t.Errorf("%s has lost nothing, but has a window in %+v", h.options.Host, leases)
		}
		for _, start := range h.lostStarts {
			if !start.isUnderLease {
				continue
			}
			checkedCount++
			isShown := func(known lease.Lease) bool { // the stores cannot tell that host from one that stays off
				isStopped := known.IsStopped() && h.agent == nil && start.isUnconfirmed
				return known.Host == h.options.Host && (known.HasWindow() || isStopped) &&
					known.Overlaps(start.admissionTime, start.admissionTime)
			}
			if !slices.ContainsFunc(slices.Collect(maps.Values(leases.Leases)), isShown) {
				s.t.Errorf("%s has lost a start at %v, which no window of %+v has", h.options.Host, start.admissionTime, leases)
			}
		}
	}
	return checkedCount
}

func (s *leaseSimulation) run() (checkedCount int) {
	const stepCount = 150
	for range stepCount {
		if index := s.random.IntN(len(s.hosts) + 1); index < len(s.hosts) {
			s.takeHostStep(s.hosts[index], index%2 == 0)
		} else {
			s.takeStoreStep()
		}
		time.Sleep(time.Millisecond << s.random.IntN(13))
	}
	for index := range s.tables {
		s.startStore(index)
	}
	for _, h := range s.hosts[1:] {
		h.isCutOff.Store(false)
		h.startAgent()
	}
	if destroyed := s.hosts[0]; destroyed.agent != nil { // it never returns
		destroyed.stopAgent()
	}
	s.hosts[0].loseUnsavedStarts()
	time.Sleep(2 * lease.SilenceTimeout)
	checkedCount = s.checkWindows()
	for index := range s.tables { // each store in turn loses its table
		s.cutStorePower(index)
		s.checkWindows()
		s.tables[index].disk = storetest.NewMemoryDisk()
		s.startStore(index)
		time.Sleep(lease.SilenceTimeout)
	}
	s.checkWindows()
	for _, h := range s.hosts[1:] {
		h.stopAgent()
	}
	for index := range s.tables {
		s.cutStorePower(index)
	}
	return checkedCount
}

func TestLeaseSimulation(t *testing.T) {
	var checkedCount atomic.Int64
	t.Cleanup(func() {
		if checkedCount.Load() == 0 {
			t.Error("no schedule has lost a start")
		}
	})
	for seed := range uint64(*leaseScheduleCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			storetest.Simulate(t, func(t *testing.T) { checkedCount.Add(int64(newLeaseSimulation(t, seed).run())) })
		})
	}
}

func TestOldCopyOfASpooledLeaseHidesNoLoss(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		s := newLeaseSimulation(t, 0)
		h, backup := s.hosts[0], t.TempDir()
		time.Sleep(lease.RenewalInterval)
		h.isCutOff.Store(true)
		a := h.agent
		h.stopAgent()
		a.releaseLease(true)
		if err := os.CopyFS(backup, os.DirFS(h.options.SpoolDirectory)); err != nil {
			t.Fatal(err)
		}
		h.isCutOff.Store(false)
		h.startAgent()
		time.Sleep(lease.RenewalInterval)
		h.admitScript(s.random)
		h.stopAgent()
		h.reboot(t, false)
		h.loseUnsavedStarts()
		h.options.SpoolDirectory = backup
		h.startAgent()
		time.Sleep(lease.RenewalInterval)
		if checkedCount := s.checkWindows(); checkedCount != 1 {
			t.Errorf("%d lost starts were checked, expected 1", checkedCount)
		}
		for _, h := range s.hosts {
			h.stopAgent()
		}
		for index := range s.tables {
			s.cutStorePower(index)
		}
	})
}
