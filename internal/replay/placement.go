package replay

import (
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/cpu"
	"reprise/internal/replay/shm"
)

// Waking a script on an idle core takes an interrupt, which in a virtual machine costs the poller
// 12 µs and the script 35. So a reserved core on which all scripts sleep runs an idle loop: a shim
// without a script, which yields the core until it gets a command. Waking a batch task next to it
// only puts that task on the run queue. The loop has to be in the sandbox, because a thread does
// not yield to another scheduling group.
const (
	// idleLoopSpinCount outlasts a sampleInterval, and ends the loop if the worker is suspended.
	idleLoopSpinCount = 2_000_000
	idleLoopNiceValue = 19
	idleLoopTimeout   = 30 * time.Second
	idleLoopDoorbell  = probeDoorbell - 1
)

// scriptCore is a reserved core. Only the scripts of one poller run on it.
type scriptCore struct {
	number       int
	runningCount int // scripts that have commands to execute
}

// placement is where a process runs during a reservation.
type placement struct {
	core      *scriptCore
	isRunning bool // and counted in core
}

// markRunning follows a command to the process.
func (p *placement) markRunning() {
	if p.core != nil && !p.isRunning {
		p.isRunning = true
		p.core.runningCount++
	}
}

func (p *placement) markWaiting() {
	if p.isRunning {
		p.isRunning = false
		p.core.runningCount--
	}
}

// moveToIdlestCore precedes a wake-up. With a fixed core, a script would often wait for it while another is idle.
func (p *process) moveToIdlestCore() {
	current := &p.placement
	if current.core == nil || current.isRunning || p.hostID == 0 || p.channel.HasEnded() {
		return
	}
	idlest := current.core
	for _, core := range p.poller.scriptCores {
		if core.runningCount < idlest.runningCount {
			idlest = core
		}
	}
	if idlest != current.core {
		current.core = idlest
		cpu.MoveTask(p.hostID, idlest.number)
	}
}

// placeProcesses moves the sandbox's processes to the cores of the layout. Those that start
// later inherit the core of their parent or, after an exec, all cores of the template.
func (s *Session) placeProcesses(live []*process) {
	cores, isReserved := s.layout.scriptCores, s.layout.isReserved()
	_, spinCount := s.getSpinLimits()
	if !isReserved {
		cores = cpu.ListAllowedCores()
	}
	loopCount := 0
	if isReserved && spinCount == 0 {
		loopCount = len(cores)
	}
	s.setIdleLoopCount(loopCount)
	hostIDs := s.sandbox.MapProcessIDs()
	for _, hostID := range hostIDs {
		cpu.MoveTask(hostID, cores...)
		cpu.SetBatchPolicy(hostID, isReserved)
	}
	for index, loop := range s.idleLoops[:s.idleLoopCount] {
		if hostID, isKnown := hostIDs[loop.GetProcessID()]; isKnown {
			cpu.MoveTask(hostID, cores[index])
			_ = unix.Setpriority(unix.PRIO_PROCESS, hostID, idleLoopNiceValue) // only affects speed
		}
	}
	s.restartIdleLoops()

	var scriptCores []*scriptCore
	for index, number := range s.layout.scriptCores {
		core, owner := &scriptCore{number: number}, s.pollers[index%s.layout.pollerCount]
		scriptCores, owner.scriptCores = append(scriptCores, core), append(owner.scriptCores, core)
	}
	for ordinal, process := range live {
		if process.placement = (placement{}); process.channel == nil {
			continue
		}
		process.channel.SetSpinCount(spinCount)
		if hostID, isKnown := hostIDs[process.channel.GetProcessID()]; isKnown && isReserved {
			index := ordinal % len(scriptCores)
			process.setPoller(s.pollers[index%s.layout.pollerCount])
			process.hostID, process.placement.core = hostID, scriptCores[index]
			cpu.MoveTask(hostID, scriptCores[index].number)
		}
	}
}

// setIdleLoopCount starts the loops that are missing, and puts all to sleep until restartIdleLoops.
// A core whose loop cannot start, for example at a limit on processes, is only slower.
func (s *Session) setIdleLoopCount(count int) {
	for _, loop := range s.idleLoops {
		loop.SetSpinCount(0)
	}
	doorbell := s.sandbox.Arena.GetDoorbell(idleLoopDoorbell)
	for len(s.idleLoops) < count {
		loop, err := s.sandbox.Arena.Allocate(doorbell)
		if err == nil {
			loop.SendSystemCall(unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uint64(unix.SIGKILL))
			err = s.sandbox.StartProcess(loop)
		}
		if err == nil {
			err = loop.Await(doorbell, &event.Event{}, idleLoopTimeout)
		}
		if err != nil {
			break
		}
		s.idleLoops = append(s.idleLoops, loop)
	}
	s.idleLoopCount = min(count, len(s.idleLoops))
}

func (s *Session) restartIdleLoops() {
	for _, loop := range s.idleLoops[:s.idleLoopCount] {
		loop.SetSpinCount(idleLoopSpinCount)
		loop.Send(shm.CommandNone, nil)
		loop.Flush()
	}
}
