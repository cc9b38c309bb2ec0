// The side panels. Recorded text is only ever appended as text nodes, never parsed as HTML.

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.filter(Boolean));
  return element;
}

function createButton(className, onClick, ...children) {
  const button = createElement("button", className, ...children);
  button.addEventListener("click", onClick);
  return button;
}

// Returns text as nodes, in which each occurrence of searched is marked.
function markMatches(text, searched) {
  const pattern = new RegExp(`(${searched.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")})`, "i");
  return searched ? text.split(pattern).map((part, index) => (index % 2 ? createElement("mark", "", part) : part)) : [text];
}

export function showNotice(text) {
  showPanel("notice", text);
}

// A panel keeps its scroll position and the focus. It scrolls into view if it appears or gets a new subject, which is its heading
// unless that is the state of the replay.
function showPanel(id, ...children) {
  const panel = document.getElementById(id);
  const getSubject = () => (id === "replay-panel" ? panel.hidden : panel.firstElementChild?.textContent);
  const listButtons = () => [...panel.querySelectorAll("button")];
  const [subject, focusedIndex, { scrollTop }] = [getSubject(), listButtons().indexOf(document.activeElement), panel];
  panel.replaceChildren(...children.filter(Boolean));
  panel.hidden = !panel.hasChildNodes();
  listButtons()[focusedIndex]?.focus({ preventScroll: true });
  panel.scrollTop = subject === getSubject() ? scrollTop : 0;
  if (subject !== getSubject()) panel.firstElementChild?.scrollIntoView({ block: "nearest" });
}

function createWarning(text) {
  return text && createElement("p", "failure", `${text[0].toUpperCase()}${text.slice(1)}.`);
}

function createLink(link, from = link.from) {
  const grade = link.origin === "inferred" ? `inferred, ${link.confidence}` : link.origin;
  const evidence = link.evidence ?? link.rule;
  return createElement("div", `link ${link.origin}`, `after ${from} (${grade})`, evidence && createElement("span", "muted", `: ${evidence}`));
}

function createStepCard(step, index, steps, onSelect) {
  const findNumber = (location) => steps.findIndex((other) => other.location === location) + 1 || location;
  return createButton("card", () => onSelect(step),
    createElement("div", "", createElement("span", "badge", String(index + 1)), createElement("strong", "", step.location), createElement("span", "note", step.note)),
    createElement("div", "code", step.text),
    step.code && createElement("div", "code muted", step.code),
    ...step.after.map((link) => createLink(link, findNumber(link.from))));
}

export function showExplanation(explanation, onSelect, gapWarning) {
  showPanel("banner", explanation?.title && createElement("strong", "", explanation.title), explanation?.description);
  if (!explanation) {
    showPanel("explanation-panel", createElement("h2", "", "No script is known to have failed"), createWarning(gapWarning),
      createElement("p", "muted", "Drag to pan, and use the wheel to zoom. Click an access to see its payload, or to ask what led to it."));
    return;
  }
  showPanel("explanation-panel",
    createElement("h2", "failure", explanation.failure),
    explanation.output.length && createElement("div", "code output", explanation.output.join("\n")),
    ...explanation.steps.map((step, index, steps) => createStepCard(step, index, steps, onSelect)),
    createWarning(gapWarning),
    ...explanation.caveats.map((caveat) => createElement("p", "muted", caveat)),
    createElement("p", "code muted", `$ ${explanation.command}`));
}

export function showAccess(detail, searched, actions) {
  showPanel("access-panel", ...detail ? [
    createElement("h2", "", detail.location),
    detail.request && createElement("p", "code", ...markMatches(detail.request, searched)),
    createElement("p", "code muted", ...markMatches(detail.text, searched)),
    ...detail.after.map((link) => createLink(link)),
    createElement("div", "group", createButton("", actions.seek, "Replay to here"), createButton("", actions.explain, "Why?")),
  ] : []);
}

export function showMatches(matches, searched, scope, onSelect, gapWarning) {
  const maxMatchCountPerProcess = 50;
  const count = matches.length, mayHaveMore = count >= maxMatchCountPerProcess;
  const summary = count === 0 ? "Nothing matches" : `${mayHaveMore ? "First " : ""}${count} ${count === 1 ? "match" : "matches"}`;
  showPanel("search-panel", ...matches ? [
    createElement("h2", "", `${summary} in ${scope}`),
    createWarning(gapWarning),
    ...matches.map((match) => createButton("card", () => onSelect(match), createElement("strong", "", match.location), createElement("div", "code", ...markMatches(match.text, searched)))),
    mayHaveMore &&
      createElement("p", "muted", `There may be more: the page lists ${maxMatchCountPerProcess} matches of a process, and 200 in all. Use reprise grep for all.`),
  ] : []);
}

export function showReplayStop(stop) {
  const maxPositionCount = 12;
  const live = stop.positions.filter((position) => (position.time ?? position.gapTime) !== undefined || stop.hasEnded);
  const positions = live.filter((position, index) => index < maxPositionCount || position.process === stop.current);
  const endTitle = live.some((position) => position.gapTime !== undefined) ? "The replay has halted at a gap" : "The replay has ended";
  showPanel("replay-panel",
    createElement("h2", "", stop.hasEnded ? endTitle : "Replay"),
    ...positions.map((position) => createElement("div", position.process === stop.current ? "" : "muted", position.description)),
    live.length > positions.length && createElement("div", "muted", `and ${live.length - positions.length} more`),
    ...stop.stack.map((frame) => createElement("div", "code frame", frame)));
}
