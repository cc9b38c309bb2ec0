package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/tidwall/redcon"

	"reprise/testbed/driver"
)

const tableKeyPrefix = "vlans:"

// explainFailure prints the inferred edges on the VLAN table and the requests that they order.
func (d *demo) explainFailure(ctx context.Context) error {
	printStep(3, "Infer the order that passed through the database")
	printCommand("edges", d.run)
	edges, err := driver.Query[driver.Edge](ctx, d.client, "edges", d.run)
	if err != nil {
		return err
	}
	edges = slices.DeleteFunc(edges, func(edge driver.Edge) bool {
		return edge.Origin != "inferred" || edge.IsRejected || !strings.HasPrefix(edge.Key, tableKeyPrefix)
	})
	if len(edges) == 0 {
		return fmt.Errorf("run %s has no inferred edge on a key that starts with %q", d.run, tableKeyPrefix)
	}
	requests, programOrder, err := d.loadRequests(ctx, edges[0].Key)
	if err != nil {
		return err
	}

	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Inferred edges on %s:\n", edges[0].Key)
	for _, edge := range edges {
		fmt.Fprintf(table, "  %s\t-> %s\t%s\t%s\n", edge.From, edge.To, edge.Confidence, edge.Rule)
	}
	fmt.Fprintln(table, "\nThe requests, in that order:")
	for _, access := range sortTopologically(slices.Sorted(maps.Keys(requests)), append(programOrder, edges...)) {
		fmt.Fprintf(table, "  %s\t%s\n", access, requests[access])
	}
	fmt.Fprintln(table, "\nBoth allocators read the table before either wrote it, so the second SET erased the first.")
	err = table.Flush()
	printText(text.String())
	return err
}

// loadRequests returns the text of each request on key, by access, and an edge
// between consecutive requests of each process.
func (d *demo) loadRequests(ctx context.Context, key string) (map[string]string, []driver.Edge, error) {
	rows, err := driver.Query[driver.DumpRow](ctx, d.client, "dump", "--reveal", d.run)
	if err != nil {
		return nil, nil, err
	}
	requests, previousAccesses := map[string]string{}, map[string]string{}
	var programOrder []driver.Edge
	for _, row := range rows {
		if row.Peer == "" || !bytes.Contains(row.Payload, []byte(key)) {
			continue
		}
		access := row.GetAccessName()
		programOrder = append(programOrder, driver.Edge{From: previousAccesses[row.Process], To: access})
		previousAccesses[row.Process] = access
		request, err := redcon.Parse(row.Payload)
		if err != nil {
			return nil, nil, fmt.Errorf("payload of %s: %w", access, err)
		}
		var words []string
		for _, argument := range request.Args {
			word := string(argument)
			if !strconv.CanBackquote(word) {
				word = strconv.Quote(word)
			}
			words = append(words, word)
		}
		requests[access] = strings.Join(words, " ")
	}
	return requests, programOrder, nil
}

// sortTopologically consumes accesses. Edges that are not rejected have no cycle.
func sortTopologically(accesses []string, edges []driver.Edge) []string {
	var sorted []string
	for len(accesses) > 0 {
		index := max(0, slices.IndexFunc(accesses, func(access string) bool {
			return !slices.ContainsFunc(edges, func(edge driver.Edge) bool {
				return edge.To == access && slices.Contains(accesses, edge.From)
			})
		}))
		sorted = append(sorted, accesses[index])
		accesses = slices.Delete(accesses, index, index+1)
	}
	return sorted
}
