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

// AddSteps selects each process of the steps whose caller's first process is selected, at any depth.
func AddSteps(processes []Process, isSelected []bool) {
	steps := map[ScriptID][]int{}
	var callers []ScriptID
	for index := range processes {
		if script := processes[index].Script; script.IsStep() {
			steps[script.Caller] = append(steps[script.Caller], index)
		}
		if isSelected[index] && processes[index].Parent == NoParent {
			callers = append(callers, processes[index].Key.Script)
		}
	}
	for ; len(callers) > 0; callers = callers[1:] {
		for _, index := range steps[callers[0]] {
			if isSelected[index] = true; processes[index].Parent == NoParent {
				callers = append(callers, processes[index].Key.Script)
			}
		}
		delete(steps, callers[0])
	}
}
