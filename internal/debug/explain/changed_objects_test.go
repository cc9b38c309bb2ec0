package explain

import (
	"testing"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

func TestTrialRestoresTheFieldsOfADeletedHash(t *testing.T) {
	log := eventtest.NewLog()
	a, b, c := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "c")
	c.SendCommand(":1\r\n", "HSET", "job", "stale", "1")
	c.SendCommand(":1\r\n", "DEL", "job")
	c.SendCommand(":1\r\n", "HSET", "job", "template", "snmp")
	b.SendCommand(":1\r\n", "UNLINK", "job")
	a.SendCommand("*0\r\n", "HGETALL", "job")
	a.ExitProcess(1)
	requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
		return string(change.New) == inspecttest.EncodeCommand("template", "snmp")
	}), "Probable cause: .* b deleted job .* a exits with 0", "")
}

func TestProducerIsOnlyALeadIfTheConsumerReadMore(t *testing.T) {
	for hasLaterRead, expected := range map[bool]string{
		false: "Probable cause: .* b pushed that element",
		true:  "Possible cause: .* may depend on a later result instead: HGETALL job:c7",
	} {
		log := eventtest.NewLog()
		a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
		b.SendCommand(":1\r\n", "RPUSH", "queue", "c7")
		a.SendCommand("$2\r\nc7\r\n", "LPOP", "queue")
		if hasLaterRead {
			a.SendCommand("*0\r\n", "HGETALL", "job:c7")
		}
		a.ExitProcess(1)
		explainer := passOnPrefix(newTestExplainer(t, log), "$4\r\nstop")
		requireStatements(t, setPassingStarts(t, explainer, func(log *eventtest.Log) {
			passing := inspecttest.AddClient(log, "a")
			passing.SendCommand("$4\r\nstop\r\n", "LPOP", "queue")
			passing.ExitProcess(0)
		}), expected, "")
	}
}

func TestChangeOfTheSchemaIsNotCalledAChangeOfItsLock(t *testing.T) {
	runTimedTests(t, map[string]timedTest{"rename": {func(a, b, _ script) {
		b.setSecond(2).connectPostgres().runStatement("BEGIN", "BEGIN", "T").
			runStatement("ALTER TABLE peers RENAME COLUMN asn TO remote_as", "ALTER TABLE", "T").
			runStatement("COMMIT", "COMMIT", "I").ExitProcess(0)
		a.setSecond(4).connectPostgres().
			rejectStatement("SELECT name, asn FROM peers", "C42703\x00Mcolumn \"asn\" does not exist").ExitProcess(1)
	}, "b changed the definition of fleet.peers", "changed the lock"}})
}
