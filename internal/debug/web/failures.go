package web

import (
	"bytes"
	_ "embed" // for the template
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/triage"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

//go:embed failures.html
var failuresTemplate string

func (s *FleetServer) serveGroups(writer http.ResponseWriter, request *http.Request) {
	const maxLinkCount = 50
	page := template.Must(template.New("").Funcs(template.FuncMap{
		"formatTime": display.FormatTime,
		"formatLink": formatTimelineLink,
		"listLatest": func(failures []triage.Failure) []triage.Failure {
			latest := slices.Clone(failures[max(len(failures)-maxLinkCount, 0):])
			slices.Reverse(latest)
			return latest
		},
		"countOmitted": func(failures []triage.Failure) int { return max(len(failures)-maxLinkCount, 0) },
	}).Parse(failuresTemplate))
	var mutex sync.Mutex
	var notices []string
	groups, err := s.options.ListGroups(request.Context(), func(notice string) {
		mutex.Lock()
		defer mutex.Unlock()
		notices = append(notices, notice)
	})
	mutex.Lock()
	defer mutex.Unlock()
	status := http.StatusOK
	if err != nil {
		notices, status = append(notices, err.Error()), http.StatusServiceUnavailable
	}
	var content bytes.Buffer
	if err := page.Execute(&content, map[string]any{"Groups": groups, "Notices": notices}); err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(status)
	_, _ = content.WriteTo(writer) // it fails only if the browser has gone
}

func formatTimelineLink(failure triage.Failure) string {
	parameters := url.Values{"run": {failure.Run}, "script": {failure.ScriptID}}
	if failure.Access != 0 {
		parameters["step"], parameters["writer"] = []string{failure.StepID}, []string{failure.Process}
		parameters.Set("write", strconv.FormatUint(failure.Access, 10))
	}
	return "timeline?" + parameters.Encode()
}

// selectFailure returns the fragment with which the page explains the failure of a link of formatTimelineLink.
func (s *Server) selectFailure(parameters url.Values) (fragment string, err error) {
	failure := triage.Failure{
		ScriptID: parameters.Get("script"), StepID: parameters.Get("step"), Process: parameters.Get("writer"),
	}
	failure.Access, _ = strconv.ParseUint(parameters.Get("write"), 10, 64) // it is absent unless a rule has matched
	processes := s.timeline.Processes
	isOfScript := func(process event.Process) bool { return process.Script.ID.String() == failure.ScriptID }
	if failure.ScriptID != "" && !slices.ContainsFunc(processes, isOfScript) {
		return "", fmt.Errorf("%w: the run %s no longer has the script %s", errInvalidParameter, s.runName, failure.ScriptID)
	}
	explained, isFound := failure.FindMatchedLine(processes)
	if !isFound {
		failures := s.explainer.ListFailures()
		index := slices.IndexFunc(failures, func(end causal.AccessID) bool { return isOfScript(processes[end.Process]) })
		if index <= 0 { // the page explains the first one by itself
			return "", nil
		}
		explained = failures[index]
	}
	return fmt.Sprintf("#why=%d:%d", explained.Process, explained.Number), nil
}
