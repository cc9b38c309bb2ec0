package explain

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event/eventtest"
)

func TestDescheduledReaderMakesOneRead(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	a.setSecond(1).OpenFile(3, "/work/owner", unix.O_WRONLY|unix.O_TRUNC).WritePayload(3, "job-a").CloseDescriptor(3)
	b.setSecond(2).OpenFile(3, "/work/owner", unix.O_WRONLY|unix.O_TRUNC).WritePayload(3, "job-b").ExitProcess(0)
	a.setSecond(3).OpenFile(3, "/work/owner", unix.O_RDONLY)
	a.setSecond(4).ReadPayload(3, "job")
	a.setSecond(5).ReadPayload(3, "-b")
	a.setSecond(6).ReadPayload(3, "").ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), `cause: overwritten write \(consistent.* read /work/owner <== reads b's value`, "no known writer")
}
