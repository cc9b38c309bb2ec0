package explain

import (
	"slices"
	"strings"
	"testing"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// passOnReply makes the trials of explainer exit with 0 if IsAccepted is true for a changed reply.
func passOnReply(explainer *Explainer, isAccepted func(change counterfactual.StreamChange) bool) *Explainer {
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			return counterfactual.Result{HasExited: true, ExitCode: map[bool]int{false: 1}[slices.ContainsFunc(trial.Streams, isAccepted)], AppliedCount: 1}
		})
	}
	return explainer
}

func TestTrialHasTheReplyOfTheOtherOrder(t *testing.T) {
	encode := inspecttest.EncodeCommand
	for name, test := range map[string]struct {
		addWrite func(client inspecttest.Client, value string)
		addRead  func(client inspecttest.Client)
		// expected is the end of the changed reply.
		expected string
	}{
		"field of a hash": {
			func(client inspecttest.Client, value string) {
				client.SendCommand(":0\r\n", "HSET", "mtu", "eth1", value)
			},
			func(client inspecttest.Client) {
				client.SendCommand(encode("eth0", "9000", "eth1", "9000"), "HGETALL", "mtu")
			},
			encode("eth0", "9000", "eth1", "1500"),
		},
		"one of several keys": {
			func(client inspecttest.Client, value string) { client.WriteKey("eth1", value) },
			func(client inspecttest.Client) { client.SendCommand(encode("9000", "9000"), "MGET", "eth0", "eth1") },
			encode("9000", "1500"),
		},
		"line of a configuration": {
			func(client inspecttest.Client, value string) {
				script{client.Process}.runSession(3, "set mtu eth1 "+value+" -> ok")
			},
			func(client inspecttest.Client) {
				script{client.Process}.runSession(3, "show mtu -> eth0 9000\neth1 9000\neth2 9000")
			},
			"eth0 9000\neth1 1500\neth2 9000\n",
		},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
			connectDevices(a, 5000)
			connectDevices(b, 5002)
			test.addWrite(a, "1500")
			test.addWrite(b, "9000")
			test.addRead(a)
			a.ExitProcess(1)
			requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
				return strings.HasSuffix(string(change.New), test.expected)
			}),
				"cause: overwritten write .* the other order would have given, a exits with 0", "")
		})
	}
}

func TestInvalidBinaryReplyDecidesNothing(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a").connectPeer(socket, deviceAddress), addScript(log, "b").connectPeer(socket, deviceAddress)
	a.exchangeBytes(1, 1, "\x00\x08location\x07rack-12", "\x00")
	b.exchangeBytes(2, 2, "\x00\x08location\x06rack-7", "\x00")
	a.exchangeBytes(3, 3, "\x01\x08location", "\x00\x06rack-7").ExitProcess(1)
	requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool { return len(change.New) != len(change.Old) }), "not identified.* b had sent that peer 1 request of unknown effect", "Replayed|overwr")
}

func TestQuotedCodeIsNoField(t *testing.T) {
	log := eventtest.NewLog()
	a := inspecttest.AddClient(log, "a")
	connectDevices(a, 5000)
	sendHTTP(a, firstDevice, getPort, oldReply)
	a.WritePayload(2, "failed: ' | grep -q jumbo'\n").ExitProcess(1)
	requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool { return strings.Contains(string(change.New), "jumbo") }),
		"The failure depends on the reply", "the field")
}

func TestMadeUpReplyRefutesNoError(t *testing.T) {
	log := eventtest.NewLog()
	a := inspecttest.AddClient(log, "a")
	connectDevices(a, 5000)
	sendHTTP(a, firstDevice, putNew, "422")
	sendHTTP(a, secondDevice, putNew, newReply)
	sendHTTP(a, secondDevice, getPort, newReply)
	a.ExitProcess(1)
	explainer := newTestExplainer(t, log)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			result := counterfactual.Result{HasExited: true, ExitCode: 1, AppliedCount: 1}
			if len(trial.Streams) > 0 && strings.Contains(string(trial.Streams[0].Old), "422") {
				trial.Respond("10.1.0.1:80", []byte("GET /port HTTP/1.1\r\n\r\n"))
				result.NewSendCount = 1
			}
			return result
		})
	}
	requireStatements(t, explainer, `cause: half-applied change \(consistent`, "")
}
