package inspect

import (
	"time"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// AlignClocks returns a copy whose times are all by the wall clock of the first script's host, so that those of two hosts can be compared.
func (a *Analyzer) AlignClocks() *Analyzer {
	aligned, engine := *a, *a.Engine
	aligned.Engine, engine.alignedClocks, engine.ClockSkews = &engine, map[string]*access.Clock{}, map[string]time.Duration{}
	for index := range a.Processes {
		if bootID := a.Processes[index].Script.BootID; engine.alignedClocks[bootID] == nil {
			engine.alignedClocks[bootID] = access.NewClock(a.Log, a.Processes[index].Script)
			if index == 0 {
				continue
			}
			if clock, skew := access.NewAlignedClock(a.Log.ListClockSamples(bootID), a.Log.ListClockSamples(a.Processes[0].Script.BootID)); skew != 0 {
				engine.alignedClocks[bootID], engine.ClockSkews[bootID] = clock, skew
			}
		}
	}
	return &aligned
}

// GetClock returns the clock by which the engine gives the times of script.
func (e *Engine) GetClock(script *event.Script) *access.Clock {
	if clock := e.alignedClocks[script.BootID]; clock != nil {
		return clock
	}
	return access.NewClock(e.Log, script)
}
