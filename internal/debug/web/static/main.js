// Loads the run and connects the controls to the diagram and the panels.

import { readView, writeView } from "./address.js";
import { fetchJSON, sendRequest } from "./api.js";
import { Diagram, getMarkKey } from "./diagram.js";
import { showAccess, showExplanation, showMatches, showNotice, showReplayStop } from "./panels.js";
import { Viewport, formatDuration, headerWidth } from "./viewport.js";

const PLAY_INTERVAL_MILLISECONDS = 250;
const PIXELS_PER_BIN = 4;
// Reading more takes many seconds, so only the visible lanes of a larger run are searched and exported.
const MAX_SCANNED_ACCESS_COUNT = 10e6;
// The server keeps one replay for each tab.
const TAB = Math.random().toString(36).slice(2);

const getElement = (id) => document.getElementById(id);
const canvas = getElement("diagram");
let viewport, diagram;
// explained is the access that the explanation is about, unless it is about the failure.
let explained, searchedText = "";
let pendingCount = 0, isWindowLoading = false, isWindowStale = false, isPlaying = false, isViewRestored = false;
// These count the requests, so that a late reply does not replace that of a newer one.
let searchCount = 0, explanationCount = 0;
// lastMove ends when every move that was asked for has been made.
let lastMove = Promise.resolve(), pendingMoveCount = 0;

// Runs a task and shows its progress or error. aria-busy is false when no task is running.
async function runTask(description, task, isRefresh = false) {
  const status = getElement("status");
  pendingCount++;
  document.body.ariaBusy = "true";
  // A long error resizes the diagram, which reloads its lanes.
  if (description && !(isRefresh && status.className)) Object.assign(status, { textContent: description, className: "" });
  try {
    await task();
  } catch (error) {
    Object.assign(status, { textContent: error.message, className: "failed" });
    showNotice("");
    setPlaying(false);
  }
  if (--pendingCount > 0) return;
  document.body.ariaBusy = "false";
  if (!status.className) status.textContent = "";
}

function getWindowParameters() {
  return { start: viewport.start, end: viewport.end, processes: viewport.listVisibleProcesses() };
}

// Redraws at once from the loaded window, and again when the visible one arrives. One request runs at a time.
function refreshDiagram() {
  diagram.drawFrame();
  isWindowStale = true;
  if (isWindowLoading) return;
  isWindowLoading = true;
  runTask("Loading lanes", async () => {
    try {
      while (isWindowStale) {
        isWindowStale = false;
        const parameters = { ...getWindowParameters(), bins: Math.max(1, Math.round(viewport.width / PIXELS_PER_BIN)),
          next: viewport.listNextProcesses(), pinned: diagram.explanation?.steps.map(getMarkKey) ?? [] };
        diagram.window = { ...await fetchJSON("window", parameters), start: parameters.start, end: parameters.end };
        diagram.drawFrame();
      }
      if (!isViewRestored) return;
      // Text that no match shows may be a secret.
      const search = diagram.matches?.some((match) => match.text.toLowerCase().includes(searchedText.toLowerCase())) ? searchedText : "";
      writeView({ times: [viewport.start, viewport.end], lane: viewport.scrollTop / viewport.getLaneHeight(), search, selected: diagram.selected, explained });
    } finally {
      isWindowLoading = false;
    }
  }, true);
}

function showWholeRun() {
  viewport.showTimes(0, viewport.run.duration, 0.03);
  refreshDiagram();
}

function showCause() {
  const { explanation } = diagram;
  if (!explanation) return showWholeRun();
  const times = explanation.steps.length > 1 ? explanation.steps.map((step) => step.time) : [explanation.steps[0]?.time ?? explanation.time - 50, explanation.time];
  viewport.scrollTop = 0;
  viewport.showTimes(Math.min(...times), Math.max(...times), 0.2);
  return refreshDiagram();
}

// Returns from the explanation of an access to that of the failure.
const explainFailure = () => runTask("Explaining the failure", () => loadExplanation(undefined));

function clearSelection() {
  selectAccess(undefined);
  if (explained) explainFailure();
}

// Returns the time of the selection if that is visible, and otherwise the middle of the view.
function getZoomCenter() {
  const time = diagram.selected?.time;
  return time >= viewport.start && time <= viewport.end ? time : (viewport.start + viewport.end) / 2;
}

function zoomDiagram(factor, time = getZoomCenter()) {
  viewport.zoomAround(time, factor);
  refreshDiagram();
}

function moveDiagram(deltaX, deltaY) {
  viewport.moveByPixels(deltaX, deltaY);
  refreshDiagram();
}

async function loadExplanation(parameters) {
  const number = ++explanationCount;
  const explanation = await fetchJSON("why", parameters);
  if (number !== explanationCount) return;
  [diagram.explanation, explained] = [explanation, parameters];
  viewport.arrangeLanes(diagram.explanation);
  showExplanation(diagram.explanation, selectAccess, viewport.run.gapWarning);
  measureCanvas();
  showCause();
}

// target has a process, an access and a time, or is a mark. Without one, nothing is selected.
function selectAccess(target) {
  diagram.selected = target && { process: target.process, access: target.access, time: target.time ?? target.start };
  if (target?.time !== undefined) viewport.revealPoint(target.process, target.time);
  refreshDiagram();
  if (!target) return showAccess(null);
  return runTask("Reading the access", async () => {
    const detail = await fetchJSON("access", { process: target.process, access: target.access, searched: searchedText });
    if (getMarkKey(diagram.selected ?? {}) === getMarkKey(target)) showAccess(detail, searchedText, { seek: seekSelected, explain: explainSelected });
  });
}

const getSelectedID = () => diagram.selected && { process: diagram.selected.process, access: diagram.selected.access };
const seekSelected = () => diagram.selected && moveReplay("seek", getSelectedID());
const explainSelected = () => diagram.selected && runTask("Explaining", () => loadExplanation(getSelectedID()));

// Selects the next access of the selected process, or with a direction of -1 the previous one.
function selectNeighbor(direction) {
  const { selected } = diagram;
  if (!selected) return selectInLane(viewport.listVisibleProcesses()[0], viewport.start);
  return runTask("Reading the access", async () => {
    const neighbor = await fetchJSON("neighbor", { process: selected.process, access: selected.access + direction, backward: direction < 0 });
    if (neighbor) await selectAccess(neighbor);
  });
}

function selectInNextLane(direction) {
  if (!diagram.selected) return selectNeighbor(direction);
  const processes = viewport.lanes.filter((lane) => lane.process).map((lane) => lane.key);
  return selectInLane(processes[processes.indexOf(diagram.selected.process) + direction], diagram.selected.time);
}

// Selects the visible access of a process that is nearest to time, or else its first.
function selectInLane(process, time) {
  return process !== undefined && runTask("Reading the access", async () => {
    const { lanes } = await fetchJSON("window", { start: viewport.start, end: viewport.end, processes: [process], bins: 1 });
    const [nearest] = (lanes[0].marks ?? []).sort((a, b) => Math.abs(a.start - time) - Math.abs(b.start - time));
    const target = nearest ? { ...nearest, time: nearest.start } : await fetchJSON("neighbor", { process, access: 1 });
    if (target) await selectAccess(target);
  });
}

// Moves are made in turn. A step is dropped while another move waits, as when a key repeats.
function moveReplay(action, id) {
  if (!id && pendingMoveCount > 1) return lastMove;
  const previousMove = lastMove;
  pendingMoveCount++;
  lastMove = runTask("Replaying", () => previousMove.then(() => makeMove(action, id)).finally(() => pendingMoveCount--));
  return lastMove;
}

// The first move starts a replay of the explained scripts, or else the visible ones, at the first step.
// Later steps continue that replay, whatever is explained or visible by then.
async function makeMove(action, id) {
  const steps = diagram.explanation?.steps ?? [];
  const isAtFirstStep = !id && steps.length && (diagram.replayStop?.hasEnded ?? true) && action === "forward";
  if (isAtFirstStep) {
    [action, id] = ["start", { process: steps[0].process, access: steps[0].access }];
  }
  const processes = steps.length ? [diagram.explanation.process, ...steps.map((step) => step.process)] : viewport.listVisibleProcesses();
  const stop = await fetchJSON("replay", { tab: TAB, action, processes, ...id }, "POST");
  const reason = id ? "The previous one did not include this script." : "The previous one was ended, because several other tabs have replays.";
  showNotice(stop.refusal ?? (diagram.replayStop && (isAtFirstStep ? "The replay had ended, and is back at step 1." : stop.isNew && `A new replay has started. ${reason}`)));
  diagram.replayStop = stop;
  showReplayStop(stop);
  if (stop.hasEnded || stop.refusal && !isAtFirstStep) setPlaying(false);
  if (!stop.hasEnded) viewport.revealPoint(stop.current, stop.time);
  refreshDiagram();
}

function setPlaying(value) {
  isPlaying = value;
  getElement("play").textContent = isPlaying ? "Pause" : "Play";
}

let playTimer;
async function togglePlaying() {
  const playStep = async () => {
    await moveReplay("forward");
    clearTimeout(playTimer);
    if (isPlaying) playTimer = setTimeout(playStep, PLAY_INTERVAL_MILLISECONDS);
  };
  clearTimeout(playTimer);
  setPlaying(!isPlaying);
  if (isPlaying) await playStep();
}

// Returns the processes that a search or an export reads, of which none means all, and words for them.
function getScope() {
  const [processes, { length }] = [viewport.listVisibleProcesses(), viewport.run.processes];
  return viewport.run.accessCount > MAX_SCANNED_ACCESS_COUNT ? [processes, `the ${processes.length} visible processes of ${length}`] : [[], `all ${length} processes`];
}

function exportWindow() {
  const [processes, scope] = getScope();
  return runTask("Exporting", async () => {
    const href = URL.createObjectURL(await (await sendRequest("perfetto", { ...getWindowParameters(), processes })).blob());
    Object.assign(document.createElement("a"), { href, download: "reprise-trace.json" }).click();
    URL.revokeObjectURL(href);
    showNotice(`Exported the visible time of ${scope}.${processes.length ? " For others, use: reprise view RUN -p NAME --perfetto FILE" : ""}`);
  });
}

// The exact name of a process or component scrolls to its lane, and ends the search. Other text is searched for in the requests and payloads.
function searchRun(text) {
  const lane = viewport.lanes.find(({ process, component }) => (process ?? component).name === text.trim());
  if (lane) {
    moveDiagram(0, lane.position * viewport.getLaneHeight() - viewport.scrollTop);
    return searchRun("");
  }
  const [[processes, scope], number] = [getScope(), ++searchCount];
  return runTask(`Searching ${scope}`, async () => {
    const matches = text && await fetchJSON("search", { text, processes });
    if (number !== searchCount) return;
    [diagram.matches, searchedText] = [matches || [], text];
    showMatches(matches, text, scope, selectAccess, viewport.run.gapWarning);
    refreshDiagram();
  });
}

// Returns the text about what is at a point of the canvas, and the access that a click there selects.
function describePoint(x, y) {
  if (x < headerWidth) {
    const { process, component } = viewport.findLaneAt(y) ?? {};
    const omission = diagram.isOmittedByReplay({ process }) ? ", not replayed" : "";
    return { text: process ? `${process.name} on ${process.host}, ${process.status}${omission}` : component?.name };
  }
  const mark = diagram.findMark(x, y);
  if (!mark) return diagram.findArrow(x, y) ?? {};
  const { name } = viewport.findLane(mark.process).process;
  return { mark, text: `${name}:${mark.access} ${mark.label ?? mark.call} (${formatDuration((mark.reply ?? mark.end) - mark.start)})` };
}

function showTooltip(event) {
  const [tooltip, { mark, text }] = [getElement("tooltip"), describePoint(event.offsetX, event.offsetY)];
  Object.assign(tooltip, { hidden: !text, textContent: text ?? "" });
  canvas.style.cursor = mark ? "pointer" : "";
  tooltip.style.left = `${Math.max(0, Math.min(event.offsetX + 12, viewport.width - 470))}px`;
  tooltip.style.top = `${Math.min(event.offsetY + 14, viewport.height - 70)}px`;
}

function connectPointer() {
  let dragDistance = 0;
  canvas.addEventListener("pointerdown", (event) => {
    dragDistance = 0;
    canvas.setPointerCapture(event.pointerId);
  });
  canvas.addEventListener("pointermove", (event) => {
    if (!event.buttons) return showTooltip(event);
    dragDistance += Math.hypot(event.movementX, event.movementY);
    return moveDiagram(-event.movementX, -event.movementY);
  });
  canvas.addEventListener("pointerleave", () => { getElement("tooltip").hidden = true; });
  canvas.addEventListener("click", (event) => dragDistance < 4 && selectAccess(describePoint(event.offsetX, event.offsetY).mark));
  // The wheel scrolls the lanes over their names, and zooms over the diagram.
  canvas.addEventListener("wheel", (event) => {
    event.preventDefault();
    const time = viewport.getTime(event.offsetX);
    if (time < viewport.start || Math.abs(event.deltaX) > Math.abs(event.deltaY)) moveDiagram(event.deltaX, event.deltaY);
    else zoomDiagram(Math.exp(event.deltaY / 400), time);
  }, { passive: false });
}

function connectControls() {
  const controls = [
    ["step-backward", ",", () => moveReplay("backward")], ["play", " ", togglePlaying], ["step-forward", ".", () => moveReplay("forward")],
    ["zoom-out", "-", () => zoomDiagram(2)], ["zoom-in", "+", () => zoomDiagram(0.5)], ["show-cause", "f", () => (explained ? explainFailure() : showCause())], ["show-all", "0", showWholeRun],
    ["export", null, exportWindow], [null, "/", () => getElement("search").focus()], [null, "Escape", clearSelection],
    [null, "[", () => selectNeighbor(-1)], [null, "]", () => selectNeighbor(1)], [null, "k", () => selectInNextLane(-1)], [null, "j", () => selectInNextLane(1)],
    [null, "w", explainSelected], [null, "r", seekSelected],
    [null, "ArrowLeft", () => moveDiagram(-100, 0)], [null, "ArrowRight", () => moveDiagram(100, 0)],
    [null, "ArrowUp", () => moveDiagram(0, -100)], [null, "ArrowDown", () => moveDiagram(0, 100)],
  ];
  for (const [id, , action] of controls) getElement(id)?.addEventListener("click", action);
  document.addEventListener("keydown", (event) => {
    const action = controls.find(([, key]) => key === event.key)?.[2];
    if (!action || event.ctrlKey || event.metaKey || event.target.matches(event.key === " " ? "input, button" : "input")) return;
    event.preventDefault();
    action();
  });
  getElement("search").addEventListener("change", ({ target }) => searchRun(target.value));
  addEventListener("pagehide", () => navigator.sendBeacon(`api/close?tab=${TAB}`));
  addEventListener("hashchange", () => runTask("Loading the view", () => restoreView(readView())));
}

function measureCanvas() {
  [viewport.width, viewport.height] = [canvas.clientWidth, canvas.clientHeight];
  diagram.fitHeaders();
}

async function restoreView(view) {
  await loadExplanation(view.explained);
  if (view.search) await searchRun(getElement("search").value = view.search);
  if (view.selected) {
    const mark = await fetchJSON("neighbor", view.selected);
    await selectAccess({ ...view.selected, time: view.selectedTime ?? mark?.time ?? 0 });
  }
  if (!view.times) return;
  viewport.showTimes(...view.times);
  moveDiagram(0, view.lane * viewport.getLaneHeight() - viewport.scrollTop);
}

runTask("Explaining the failure", async () => {
  const [view, run] = [readView(), await fetchJSON("run")];
  const gapCount = run.processes.reduce((count, process) => count + process.gapCount, 0);
  document.title = `${run.name} - Reprise`;
  getElement("run-name").textContent = run.name;
  getElement("run-summary").textContent = `${run.start} · ${formatDuration(run.duration)} · ${run.processes.length} processes · ${gapCount} gaps`;
  viewport = new Viewport(run);
  diagram = new Diagram(canvas, viewport);
  viewport.arrangeLanes(null);
  viewport.showTimes(0, run.duration, 0.03);
  measureCanvas();
  refreshDiagram();
  connectPointer();
  connectControls();
  new ResizeObserver(() => {
    measureCanvas();
    refreshDiagram();
  }).observe(canvas);
  try {
    await restoreView(view);
  } finally {
    isViewRestored = true;
    refreshDiagram();
  }
});
