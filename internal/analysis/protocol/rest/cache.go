package rest

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
)

// cacheStatusHeaders say whether a cache answered: that of RFC 9211, and the customary ones of nginx, Varnish, Squid and CDNs.
var cacheStatusHeaders = []string{"Cache-Status", "X-Cache", "X-Cache-Status", "X-Proxy-Cache", "Cf-Cache-Status"}

// historyParameters are query parameters by which a client asks for an earlier state, or accepts one.
var historyParameters = []string{"rev", "revision", "version", "versionid", "resourceversion", "at", "as_of", "asof", "time", "timestamp", "stale", "cached"}

// mayBeStale reports whether the response may show an earlier state than the one at the request.
// A cache need not reveal itself, so any response that one may reuse counts.
func (e *Exchange) mayBeStale() bool {
	header := e.getResponseHeader()
	if asksForHistory(e.Request.URL) || header.Get("Warning") != "" {
		return true
	}
	var statuses []string // one for each cache on the way
	for _, name := range cacheStatusHeaders {
		if values := header.Values(name); len(values) > 0 {
			statuses = append(statuses, strings.Split(strings.ToLower(strings.Join(values, ",")), ",")...)
		}
	}
	if age := header.Get("Age"); len(statuses) > 0 && (age == "" || age == "0") {
		return slices.ContainsFunc(statuses, func(status string) bool { return !wasForwarded(status) })
	}
	return header.Get("Age") != "" || isReusable(header)
}

// describeCaching sets Age and IsUncacheable in the reads of the exchange.
func (e *Exchange) describeCaching(reads []protocol.Operation) {
	header := e.getResponseHeader()
	var seconds uint64
	if age := header.Get("Age"); age != "" {
		seconds, _ = strconv.ParseUint(age, 10, 32)
	}
	control := strings.ToLower(strings.Join(header.Values("Cache-Control"), ","))
	isUncacheable := strings.Contains(control, "no-store") || strings.Contains(control, "no-cache")
	for index := range reads {
		reads[index].Age, reads[index].IsUncacheable = time.Duration(seconds)*time.Second, isUncacheable
	}
}

// wasForwarded reports whether a cache status, in lower case, says that the origin answered this very request.
func wasForwarded(status string) bool {
	hasWord := func(word string) bool { return strings.Contains(status, word) }
	return slices.ContainsFunc([]string{"miss", "bypass", "expired", "revalidated", "dynamic", "fwd="}, hasWord) && !hasWord("hit") && !hasWord("collapsed")
}

func asksForHistory(target *url.URL) bool {
	for name := range target.Query() {
		if slices.Contains(historyParameters, strings.ToLower(name)) {
			return true
		}
	}
	return false
}

// isReusable reports whether a response has a freshness lifetime in a shared cache (RFC 9111, section 4.2.1).
func isReusable(header http.Header) bool {
	hasLifetime, isPositive := false, false
	for directive := range strings.SplitSeq(strings.ToLower(strings.Join(header.Values("Cache-Control"), ",")), ",") {
		switch name, seconds, _ := strings.Cut(strings.TrimSpace(directive), "="); name {
		case "no-store", "no-cache", "private":
			return false
		case "max-age", "s-maxage", "stale-while-revalidate":
			hasLifetime, isPositive = true, isPositive || strings.Trim(seconds, `"0`) != ""
		}
	}
	if hasLifetime {
		return isPositive
	}
	expiry := header.Get("Expires")
	return expiry != "" && parseTime(expiry).After(parseTime(header.Get("Date")))
}

// parseTime returns the zero time for an invalid date, which counts as past.
func parseTime(text string) time.Time {
	parsed, _ := http.ParseTime(text)
	return parsed
}
