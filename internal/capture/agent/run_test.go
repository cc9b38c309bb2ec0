package agent

import (
	"testing"
	"time"
)

func TestOverlappingScriptsGetNewStreamsInTheEnd(t *testing.T) {
	busy := &run{scripts: map[*script]bool{{}: true}, creationTime: time.Now()}
	for age, expected := range map[time.Duration]bool{maxSharingAge: true, maxSharingAge + time.Second: false} {
		if isAccepted := busy.acceptsScripts(busy.creationTime.Add(age)); isAccepted != expected {
			t.Errorf("acceptsScripts at the age %v is %t, expected %t", age, isAccepted, expected)
		}
	}
}
