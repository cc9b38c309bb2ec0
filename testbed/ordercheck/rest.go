package ordercheck

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"reprise/testbed/services"
)

// tickHeader carries the tick of the origin's answer through the cache. The proxy removes it.
const tickHeader = "X-Tick"

// nginxConfiguration caches GET for a second. Like any nginx, it adds no Age header.
const nginxConfiguration = `daemon off; pid nginx.pid; error_log stderr; events {}
http {
	access_log off; keepalive_requests 100000000;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	proxy_cache_path cache keys_zone=api:8m;
	upstream origin { server %s; keepalive 16; }
	server {
		listen 127.0.0.1:%s; proxy_http_version 1.1; proxy_set_header Connection "";
		location / { proxy_pass http://origin; }
		location /ports { proxy_pass http://origin; proxy_cache api; proxy_cache_valid 200 1s; }
	}
}`

// inventory is a REST service with collections of flat JSON objects: /ports, /leases and /jobs.
type inventory struct {
	tables  map[string]map[string]Row
	lastID  int
	effects sync.Map // tick -> *exchange
}

func newInventory() *inventory {
	api := &inventory{tables: map[string]map[string]Row{"ports": {}, "leases": {}, "jobs": {}}}
	for index := range initialRowCount {
		id := strconv.Itoa(index)
		api.tables["ports"][id] = Row{idColumn: id, "name": "eth" + id, "device": strconv.Itoa(index / 4), "vlan": "10", "description": "spare"}
	}
	return api
}

func getETag(row Row) string { return fmt.Sprintf(`"%x"`, xxhash.Sum64String(fmt.Sprint(row))) }

// listRows answers a query whose parameters are filters, except for limit.
func (i *inventory) listRows(entry *exchange, table string, filters map[string][]string) []Row {
	delete(filters, "limit")
	selector := Selector{Table: table, Where: filters, Columns: []string{allColumns}}
	entry.addReads([]Selector{selector})
	rows := []Row{}
	for _, row := range i.tables[table] {
		if selector.matchesRow(row) {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b Row) int { return strings.Compare(a[idColumn], b[idColumn]) })
	return rows
}

// applyRequest serves /TABLE, /TABLE/search, /TABLE/ID, /TABLE/ID/MEMBER and the action /TABLE/ID/reset.
func (i *inventory) applyRequest(entry *exchange, header http.Header, request *http.Request, body Row) (status int, result any) {
	parts := append(strings.Split(request.URL.Path, "/")[1:], "", "")
	table, id, member := parts[0], parts[1], parts[2]
	before := i.tables[table][id]
	switch {
	case id == "" && request.Method == http.MethodGet:
		return http.StatusOK, i.listRows(entry, table, request.URL.Query())
	case id == "search":
		return http.StatusOK, i.listRows(entry, table, map[string][]string{"name": {body["name"]}})
	case id == "":
		i.lastID++
		id, entry.Writes = strconv.Itoa(i.lastID), []Write{newSequenceWrite(i.lastID)}
		header.Set("Location", "/"+table+"/"+id)
	case request.Method == http.MethodGet:
		selector := selectRow(table, id)
		if result = before; member != "" {
			selector.Columns, result = []string{member}, before[member]
		} else if before != nil {
			header.Set("ETag", getETag(before))
		}
		entry.addReads([]Selector{selector})
		if before == nil {
			return http.StatusNotFound, Row{"detail": "not found"}
		}
		return http.StatusOK, result
	case before == nil && request.Method != http.MethodPut:
		entry.addReads([]Selector{selectRow(table, id)})
		return http.StatusNotFound, Row{"detail": "not found"}
	case before != nil && request.Header.Get("If-None-Match") == "*":
		entry.addReads([]Selector{{Table: table, Where: map[string][]string{idColumn: {id}}}})
		return http.StatusConflict, Row{"detail": "exists"}
	case request.Header.Get("If-Match") != "" && request.Header.Get("If-Match") != getETag(before):
		entry.addReads([]Selector{selectRow(table, id)})
		return http.StatusPreconditionFailed, Row{"detail": "changed"}
	case member == "reset":
		body = Row{"vlan": "10", "description": "spare"}
	}
	after := Row{idColumn: id}
	if request.Method != http.MethodPut {
		maps.Copy(after, before)
	}
	maps.Copy(after, body)
	status, i.tables[table][id] = http.StatusOK, after
	if before == nil {
		status = http.StatusCreated
	} else if request.Method == http.MethodDelete {
		after = nil
		delete(i.tables[table], id)
	}
	entry.Writes = append(entry.Writes, Write{Table: table, ID: id, Before: before, After: after, Columns: slices.Collect(maps.Keys(body)), Tick: entry.Last})
	return status, after
}

func (s *service) startOrigin(api *inventory) (string, error) {
	socket, err := s.listenOnLoopback()
	if err != nil {
		return "", err
	}
	s.serveHTTP(socket, func(writer http.ResponseWriter, request *http.Request) {
		var body Row
		s.addError(json.NewDecoder(request.Body).Decode(&body))
		var status int
		var result any
		entry := &exchange{}
		s.addError(s.runExclusively(entry, func() error { status, result = api.applyRequest(entry, writer.Header(), request, body); return nil }))
		tick := strconv.FormatInt(entry.Last, 10)
		api.effects.Store(tick, entry)
		writer.Header().Set(tickHeader, tick)
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		s.addError(json.NewEncoder(writer).Encode(result))
	})
	return socket.Addr().String(), nil
}

// startREST starts the inventory. A reply from the cache is a read at the tick at which the origin produced it.
func startREST(hasCache bool) func(context.Context, *service) error {
	return func(ctx context.Context, s *service) error {
		api := newInventory()
		origin, err := s.startOrigin(api)
		_, port, _ := strings.Cut(origin, ":")
		if err == nil && hasCache {
			port, err = s.programs.StartProgram(ctx, services.Program{Name: "nginx", GetCommands: func(port string) (server, probe []string) {
				const start = `echo "$0" >nginx.conf && exec /usr/sbin/nginx -e stderr -p "$PWD" -c nginx.conf`
				return []string{"sh", "-c", start, fmt.Sprintf(nginxConfiguration, origin, port)},
					[]string{"curl", "--silent", "--fail", "http://127.0.0.1:" + port + "/jobs"}
			}})
		}
		if err != nil {
			return err
		}
		upstream := s.newReverseProxy(port, false)
		upstream.ModifyResponse = func(response *http.Response) error {
			effects, isKnown := api.effects.Load(response.Header.Get(tickHeader))
			if !isKnown {
				return fmt.Errorf("reply %q has no known %s", response.Status, tickHeader)
			}
			response.Header.Del(tickHeader)
			entry, source := response.Request.Context().Value(exchangeKey{}).(*exchange), effects.(*exchange)
			entry.Reads, entry.Writes, entry.view = slices.Clone(source.Reads), source.Writes, source.view
			entry.IsFromCopy = source.Last < entry.Last
			entry.Interval = Interval{source.First, max(source.Last, entry.Last)}
			return nil
		}
		return s.startHTTPProxy(func(entry *exchange, writer http.ResponseWriter, request *http.Request) error {
			entry.Last = s.getTick()
			upstream.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), exchangeKey{}, entry)))
			return nil
		})
	}
}

type exchangeKey struct{}
