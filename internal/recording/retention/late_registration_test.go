package retention

import (
	"testing"
	"time"

	"reprise/internal/storage/store/storetest"
)

func TestCommandWaitsForARegistrationThatIsOnItsWay(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		f, saved := startFixture(t), make(chan struct{})
		time.AfterFunc(250*time.Millisecond, func() {
			defer close(saved)
			f.SaveRun("run", 0)
		})
		requireEqual(t, "processes", len(f.openRecording(f.newCatalog(), "run").ListProcesses()), 1)
		<-saved
	})
}
