package recordingtest

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

// Cluster is running stores and an administrator's client of them.
type Cluster struct {
	*storetest.Cluster
	Client *quorum.Client
	test   testing.TB
}

// NewCluster returns a Cluster of stores.
func NewCluster(test testing.TB, stores *storetest.Cluster) *Cluster {
	return &Cluster{Cluster: stores, Client: stores.NewClient(pki.RoleAdmin), test: test}
}

// Save links Code to run, and saves the stream. It may be called again after the stream has grown.
func (b *StreamBuilder) Save(ctx context.Context, client *quorum.Client, run string) error {
	code := []byte(Code)
	if err := client.SaveBlobs(ctx, run, b.Name+"/", []quorum.Blob{{Hash: sha256.Sum256(code), Open: quorum.NewBytesContent(code)}}); err != nil {
		return err
	}
	writer, err := client.OpenStream(run, b.Name, quorum.Position{})
	if err != nil {
		return err
	}
	defer writer.Close()
	for _, stored := range b.Segments {
		if _, err := writer.Append(stored); err != nil {
			return err
		}
	}
	return writer.WaitUntilSaved(ctx, uint64(len(b.Segments)))
}

func (c *Cluster) saveWithClient(client *quorum.Client, run string, stream *StreamBuilder) {
	c.test.Helper()
	if err := stream.Save(c.test.Context(), client, run); err != nil {
		c.test.Fatal(err)
	}
	if storetest.IsSimulated(c.test) {
		time.Sleep(10 * time.Millisecond) // otherwise all streams would have the same age
	}
}

// SaveStream is StreamBuilder.Save with the administrator's client.
func (c *Cluster) SaveStream(run string, stream *StreamBuilder) {
	c.test.Helper()
	c.saveWithClient(c.Client, run, stream)
}

// SaveAsAgent saves a stream with the certificate of the named agent.
func (c *Cluster) SaveAsAgent(agent, run string, stream *StreamBuilder) {
	c.test.Helper()
	c.saveWithClient(c.NewAgentClient(agent), run, stream)
}

// NewAgentClient returns a client with the certificate of the named agent.
func (c *Cluster) NewAgentClient(agent string) *quorum.Client {
	return c.NewConfiguredClient(quorum.Config{Groups: c.Groups, Identity: c.IssueIdentity(agent, pki.RoleAgent), Timeout: storetest.Timeout})
}

// SaveRun saves a run of one script that is named like the run.
func (c *Cluster) SaveRun(run string, exitCode int) *eventtest.Process {
	c.test.Helper()
	script := NewScript(eventtest.NewLog(), run, 3, exitCode)
	c.SaveStream(run, NewStream("first", script))
	return script
}
