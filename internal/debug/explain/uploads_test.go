package explain

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
)

func TestUploadThatWasCutOffHasNoUnknownOutcome(t *testing.T) {
	addUpload := func(body string) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			a.ConnectSocket(4, "10.0.0.1:5000", "10.1.0.1:80")
			a.SendPayload(4, "PUT /firmware HTTP/1.1\r\nHost: api\r\nTransfer-Encoding: chunked\r\n\r\n"+body)
			a.ReceivePayload(4, "").SetErrno(unix.ECONNRESET)
			a.ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"without its last chunk": {addUpload("2\r\nab\r\n"), "closed the connection before a had sent all of PUT /firmware",
			"with no reply|may have taken effect"},
		"complete": {addUpload("2\r\nab\r\n0\r\n\r\n"), "It may have taken effect", "had sent all"},
	})
}
