package main

import (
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
	requests, err := d.loadRequests(ctx, edges)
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
	for _, access := range sortTopologically(slices.Sorted(maps.Keys(requests)), edges) {
		fmt.Fprintf(table, "  %s\t%s\n", access, requests[access])
	}
	fmt.Fprintln(table, "\nBoth allocators read the table before either wrote it, so the second SET erased the first.")
	err = table.Flush()
	printText(text.String())
	return err
}

// loadRequests returns the text of the request at each end of edges, by access.
func (d *demo) loadRequests(ctx context.Context, edges []driver.Edge) (map[string]string, error) {
	rows, err := driver.Query[driver.DumpRow](ctx, d.client, "dump", d.run)
	if err != nil {
		return nil, err
	}
	requests := map[string]string{}
	for _, row := range rows {
		access := row.GetAccessName()
		if !slices.ContainsFunc(edges, func(edge driver.Edge) bool { return edge.From == access || edge.To == access }) {
			continue
		}
		request, err := redcon.Parse(row.Payload)
		if err != nil {
			return nil, fmt.Errorf("payload of %s: %w", access, err)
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
	return requests, nil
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
