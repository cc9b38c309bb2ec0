// Keeps the view in the fragment of the page's address, so that a reload or a shared link restores it.

const parseAccess = (text) => {
  const [process, access] = (text ?? "").split(":").map(Number);
  return access > 0 ? { process, access } : undefined;
};

// Returns the view that the address describes. Each member may be undefined.
export function readView() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const [start, end, lane, time] = ["start", "end", "lane", "time"].map((name) => Number.parseFloat(fields.get(name)));
  return {
    times: start < end ? [start, end] : undefined, lane: lane >= 0 ? lane : 0, search: fields.get("search") ?? "",
    selected: parseAccess(fields.get("access")), selectedTime: time >= 0 ? time : undefined, explained: parseAccess(fields.get("why")),
  };
}

// lane is the scroll position in lanes, since their height depends on the window.
export function writeView({ times, lane, search, selected, explained }) {
  const formatAccess = (id) => id && `${id.process}:${id.access}`;
  const fields = { start: times[0].toFixed(4), end: times[1].toFixed(4), lane: lane && lane.toFixed(2), search,
    access: formatAccess(selected), time: selected?.time.toFixed(4), why: formatAccess(explained) };
  history.replaceState(null, "", `#${new URLSearchParams(Object.entries(fields).filter(([, value]) => value))}`);
}
