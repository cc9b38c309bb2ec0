package traffic

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/h2c" //nolint:staticcheck // net/http does not answer "Upgrade: h2c"

	"reprise/internal/fleet/testcluster"
	"reprise/internal/recording"
)

// newDocumentHandler stores bodies by path. It refuses HTTP/1.1, except as the start of an upgrade.
func newDocumentHandler() http.Handler {
	var documents sync.Map
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.ProtoMajor != 2 && request.Header.Get("Upgrade") == "" {
			writer.WriteHeader(http.StatusHTTPVersionNotSupported)
		} else if request.Method == http.MethodPut {
			documents.Store(request.URL.Path, body)
		} else if stored, isFound := documents.Load(request.URL.Path); isFound {
			_, _ = writer.Write(stored.([]byte))
		}
	})
}

func TestCurlIsDecodedInEachFormOfHTTP2(t *testing.T) {
	encrypted := httptest.NewUnstartedServer(newDocumentHandler())
	encrypted.EnableHTTP2 = true
	encrypted.StartTLS()
	defer encrypted.Close()
	cleartext := httptest.NewServer(h2c.NewHandler(newDocumentHandler(), &http2.Server{})) //nolint:staticcheck // see the import
	defer cleartext.Close()
	const script = `run_curl() { curl -fsSk --noproxy '*' "$@"; }
		run_curl -X PUT -d 1 "$0/tls" --next -k --noproxy '*' "$0/tls"
		run_curl --http2 -X PUT -d 2 "$1/upgrade"; run_curl --http2 "$1/upgrade" "$1/upgrade"
		run_curl --http2-prior-knowledge -X PUT -d 3 "$1/prior"`
	cluster, path := testcluster.Start(t), filepath.Join(t.TempDir(), "run.reprise")
	cluster.RequireSuccess("record", "--required", "--run", "curl", "--", "bash", "-ec", script, encrypted.URL, cleartext.URL)
	cluster.RequireSuccess("export", "curl", "-o", path)
	log, err := recording.NewCatalog(recording.Options{CacheDirectory: t.TempDir(), CacheSize: 1 << 40}).OpenRecording(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	requireEqual(t, describeRequests(t, log, nil, func(request *Request) string {
		if request.Connection.Channel.IsFile || !strings.HasPrefix(request.Connection.Channel.Name, "127.") {
			return ""
		}
		return request.GetSummary()
	}), "PUT /tls 1 -> 200", "GET /tls -> 200 1", "PUT /upgrade 2 -> 200", "GET /upgrade -> 200 2", "GET /upgrade -> 200 2", "PUT /prior 3 -> 200")
}
