package event

import (
	"strings"

	"golang.org/x/sys/unix"
)

// IsStep reports whether another script has run s as another user.
func (s *Script) IsStep() bool { return s != nil && s.Caller != ScriptID{} }

// IsScript reports whether p is the first process of a script that is no step. Only its status can fail a run.
func (p *Process) IsScript() bool { return p.Parent == NoParent && !p.Script.IsStep() }

// FindInherited returns the descriptor with number as the script started, or nil.
func (s *Script) FindInherited(number int) *Inherited {
	for index := range s.Descriptors {
		if s.Descriptors[index].Descriptor == number {
			return &s.Descriptors[index]
		}
	}
	return nil
}

// FindCallerStream returns the standard output or error of caller that the descriptor number of its step s leads to,
// or 0. sudo may relay a terminal through another one.
func (s *Script) FindCallerStream(caller *Script, number int) int {
	own := s.FindInherited(number)
	for _, candidate := range []int{number, unix.Stdout + unix.Stderr - number} {
		other := caller.FindInherited(candidate)
		if own != nil && other != nil &&
			(own.Device == other.Device && own.Inode == other.Inode || own.isTerminal() && other.isTerminal()) {
			return candidate
		}
	}
	return 0
}

func (i *Inherited) isTerminal() bool {
	return strings.HasPrefix(i.Path, "/dev/pts/") || strings.HasPrefix(i.Path, "/dev/tty")
}

// maxStepDepth bounds a chain of callers, which untrusted registrations can make a cycle.
const maxStepDepth = 256

// FindOwner returns the script that s is part of: s itself unless it is a step, and otherwise its outermost caller.
// findScript returns nil for an unknown ID. The result is a step only if the caller of that step is unknown.
func (s *Script) FindOwner(findScript func(ScriptID) *Script) *Script {
	owner := s
	for range maxStepDepth {
		if !owner.IsStep() {
			return owner
		}
		caller := findScript(owner.Caller)
		if caller == nil {
			return owner
		}
		owner = caller
	}
	return s
}

// MapOwners returns the FindOwner of each of scripts among them, by Script.ID.
func MapOwners(scripts []Script) map[ScriptID]*Script {
	byID, owners := make(map[ScriptID]*Script, len(scripts)), make(map[ScriptID]*Script, len(scripts))
	for index := range scripts {
		byID[scripts[index].ID] = &scripts[index]
	}
	for id, script := range byID {
		owners[id] = script.FindOwner(func(caller ScriptID) *Script { return byID[caller] })
	}
	return owners
}
