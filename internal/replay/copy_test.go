package replay

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

// A field that copyState forgets would make a restored process differ silently from its original.
func TestEveryFieldOfAProcessIsCopiedOrExempt(t *testing.T) {
	copied := strings.Fields(`state gap waitStatus outputLimits isOutputRelayed fedCount enteredCount recordedTime timestamp needsResume isLoading rawClockRead
		hasCompetingThreads memory passedGaps streamWrites files openAccesses hasLeftImage
		outputTime table thread threads vforkChildren isVforkChild isAwaitingVfork hasParallelThreads
		answer hasAbandonedVfork`)
	exempt := strings.Fields(`session poller index summary children output emulation doorbell counter channel
		hostID firstIndex skippedCount isDiscarded holdTime holdIndex suspended commits gates position core stopCount
		events batch isForking isExitSent isQueueFull editor alignment checks polledRound record hasProgress stall barrierEvent isPausedAtExec hasFinishedOutput`)
	for field := range reflect.TypeFor[process]().Fields() {
		if !slices.Contains(copied, field.Name) && !slices.Contains(exempt, field.Name) {
			t.Errorf("process.%s is new: copy it in copyState, unless a settled process does not depend on it, and list it here", field.Name)
		}
	}
}
