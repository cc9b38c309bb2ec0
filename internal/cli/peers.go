package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

func init() { registerCommand(newPeersCommand) }

// peerRow is the JSON form of a hidden component.
type peerRow struct {
	Peer               string   `json:"peer"`
	Addresses          []string `json:"addresses"`
	Decoder            string   `json:"decoder"`
	ProcessCount       int      `json:"process_count"`
	ConnectionCount    int64    `json:"connection_count"`
	RequestCount       int64    `json:"request_count"`
	DecodedBytes       int64    `json:"decoded_bytes"`
	UndecodedBytes     int64    `json:"undecoded_bytes"`
	UndecodedShare     float64  `json:"undecoded_share"`
	IsEncrypted        bool     `json:"encrypted"`
	HasHiddenSchema    bool     `json:"hidden_schema"`
	FallbackReason     string   `json:"fallback_reason,omitempty"`
	UnreadableReason   string   `json:"unreadable_reason,omitempty"`
	FailedConnectCount int      `json:"failed_connect_count,omitempty"`
}

func newPeersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "peers RUN",
		Short: "List the hidden components of a run, and how much of their traffic was decoded",
		Long: `Peers lists what the scripts talked to and that was not recorded itself. Undecoded traffic
has no keys, so it is ordered only by content and timing, and races in it can be missed.`,
		Example: "  reprise peers nightly\n  reprise peers nightly --json",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	flags := newInspection(command).addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *inspect.Analyzer) error {
			rows := listPeerRows(analyzer.Index.ListComponents(), &run.Formatter)
			if explainer := explain.New(analyzer); explainer.IsSmall() {
				connects, err := explainer.ListFailedConnects(command.Context(), explainer.ListProcessIndexes())
				if err != nil {
					return err
				}
				rows = addFailedConnects(rows, connects)
			} else {
				fmt.Fprintf(command.ErrOrStderr(), "This run is too large to be searched for failed connects. 'reprise dump %s --errors' lists them.\n",
					display.QuoteShellWord(arguments[0]))
			}
			if flags.isJSON {
				return display.WriteJSONLines(run.output, rows...)
			}
			return errors.Join(writePeerTable(run.output, rows), writeSchemaNotice(command.ErrOrStderr(), rows))
		})
	}
	return command
}

func listPeerRows(components []causal.Component, formatter *display.Formatter) []peerRow {
	var rows []peerRow
	for _, component := range components {
		if len(component.Addresses) == 0 { // the file system
			continue
		}
		statistics := component.Statistics
		rows = append(rows, peerRow{
			Peer: component.Name, Addresses: component.Addresses, Decoder: statistics.Protocol, ProcessCount: len(component.Processes),
			ConnectionCount: component.ConnectionCount, RequestCount: component.RequestCount,
			DecodedBytes: statistics.DecodedSize, UndecodedBytes: statistics.UndecodedSize,
			HasHiddenSchema: component.HasHiddenSchema,
			UndecodedShare:  float64(statistics.UndecodedSize) / float64(max(statistics.DecodedSize+statistics.UndecodedSize, 1)),
			IsEncrypted:     statistics.IsEncrypted, FallbackReason: string(formatter.MaskBytes([]byte(statistics.FallbackReason))),
			UnreadableReason: string(formatter.MaskBytes([]byte(statistics.UnreadableReason))),
		})
	}
	return rows
}

// addFailedConnects counts connects in the rows of their addresses, and adds a row for each address that has none.
func addFailedConnects(rows []peerRow, connects []*graph.Operation) []peerRow {
	rowIndexes := map[string]int{}
	for index, row := range rows {
		for _, address := range row.Addresses {
			rowIndexes[address] = index
		}
	}
	for _, connect := range connects {
		if _, isListed := rowIndexes[connect.Channel]; !isListed {
			rowIndexes[connect.Channel], rows = len(rows), append(rows, peerRow{Peer: connect.Channel, Addresses: []string{connect.Channel}})
		}
		rows[rowIndexes[connect.Channel]].FailedConnectCount++
	}
	return rows
}

// formatShare rounds up, so that only a share of zero is shown as 0%.
func formatShare(share float64) string { return fmt.Sprintf("%g%%", math.Ceil(share*1000)/10) }

func describeEncryption(row peerRow) string {
	switch {
	case row.UnreadableReason == "":
		return "encrypted, readable"
	case row.DecodedBytes > 0:
		return "encrypted, partly not readable: " + row.UnreadableReason
	default:
		return "encrypted, not readable: " + row.UnreadableReason
	}
}

func writePeerTable(output io.Writer, rows []peerRow) error {
	table := display.NewTable(output, "PEER", "DECODER", "PROCESSES", "CONNECTIONS", "REQUESTS", "BYTES", "UNDECODED", "NOTES")
	for _, row := range rows {
		var notes []string
		if row.IsEncrypted {
			notes = append(notes, describeEncryption(row))
		}
		if !slices.Equal(row.Addresses, []string{row.Peer}) {
			notes = append(notes, "at "+strings.Join(row.Addresses, ", "))
		}
		if row.FallbackReason != "" && row.FallbackReason != row.UnreadableReason {
			notes = append(notes, "fell back: "+row.FallbackReason)
		}
		if row.FailedConnectCount > 0 {
			notes = append(notes, display.FormatCount(row.FailedConnectCount, "failed connect", "failed connects"))
		}
		table.AddRow(row.Peer, cmp.Or(row.Decoder, "-"), row.ProcessCount, row.ConnectionCount, row.RequestCount,
			display.FormatByteCount(row.DecodedBytes+row.UndecodedBytes), formatShare(row.UndecodedShare), cmp.Or(strings.Join(notes, "; "), "-"))
	}
	return table.Flush()
}

// writeSchemaNotice names the shared peers at which a conflict between overlapping requests can go unnoticed, if there are any.
func writeSchemaNotice(output io.Writer, rows []peerRow) error {
	const maxNamedCount = 3
	var names []string
	for _, row := range rows {
		if row.HasHiddenSchema && row.ConnectionCount > 1 {
			names = append(names, display.Escape(row.Peer))
		}
	}
	if len(names) == 0 {
		return nil
	}
	if len(names) > maxNamedCount {
		names = append(names[:maxNamedCount], display.FormatCount(len(names)-maxNamedCount, "other peer", "other peers"))
	}
	_, err := fmt.Fprintf(output, "A hidden schema, such as a trigger or a view, may link overlapping requests that share no key and have no edge: %s.\n",
		strings.Join(names, ", "))
	return err
}
