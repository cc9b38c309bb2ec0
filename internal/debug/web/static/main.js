// Loads the run and connects the controls to the diagram and the panels.

import { fetchJSON, sendRequest } from "./api.js";
import { Diagram, getMarkKey } from "./diagram.js";
import { showAccess, showExplanation, showMatches, showReplayStop } from "./panels.js";
import { Viewport, formatDuration } from "./viewport.js";

const PLAY_INTERVAL_MILLISECONDS = 250;
const PIXELS_PER_BIN = 4;
// Searching more takes many seconds, so only the visible lanes of a larger run are searched.
const MAX_SEARCHED_ACCESS_COUNT = 10e6;

const getElement = (id) => document.getElementById(id);
const canvas = getElement("diagram");
let viewport, diagram;
let pendingCount = 0, isWindowLoading = false, isWindowStale = false, isPlaying = false, isMoving = false;

// Runs a task and shows its progress or error. aria-busy is false when no task is running.
async function runTask(description, task) {
  const status = getElement("status");
  pendingCount++;
  document.body.ariaBusy = "true";
  if (description) Object.assign(status, { textContent: description, className: "" });
  try {
    await task();
  } catch (error) {
    Object.assign(status, { textContent: error.message, className: "failed" });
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
    } finally {
      isWindowLoading = false;
    }
  });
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

function zoomDiagram(factor, time = (viewport.start + viewport.end) / 2) {
  viewport.zoomAround(time, factor);
  refreshDiagram();
}

function moveDiagram(deltaX, deltaY) {
  viewport.moveByPixels(deltaX, deltaY);
  refreshDiagram();
}

async function loadExplanation(parameters) {
  diagram.explanation = await fetchJSON("why", parameters);
  viewport.arrangeLanes(diagram.explanation);
  showExplanation(diagram.explanation, selectAccess);
  measureCanvas();
  showCause();
}

// target has a process, an access and, if it may be outside the viewport, a time.
function selectAccess(target) {
  diagram.selectedKey = target && getMarkKey(target);
  if (target?.time !== undefined) viewport.revealPoint(target.process, target.time);
  refreshDiagram();
  if (!target) return showAccess(null);
  const id = { process: target.process, access: target.access };
  return runTask("Reading the access", async () => showAccess(await fetchJSON("access", id), {
    seek: () => moveReplay("seek", id),
    explain: () => runTask("Explaining", () => loadExplanation(id)),
  }));
}

// The first move starts a replay of the explained scripts, or else the visible ones, at the first step.
async function moveReplay(action, id) {
  if (isMoving) return;
  const steps = diagram.explanation?.steps ?? [];
  if (!id && steps.length && (diagram.replayStop?.hasEnded ?? true) && action === "forward") {
    [action, id] = ["seek", { process: steps[0].process, access: steps[0].access }];
  }
  const processes = steps.length ? [diagram.explanation.process, ...steps.map((step) => step.process)] : viewport.listVisibleProcesses();
  isMoving = true;
  await runTask("Replaying", async () => {
    const stop = await fetchJSON("replay", { action, processes, ...id }, "POST");
    diagram.replayStop = stop;
    showReplayStop(stop);
    if (stop.hasEnded) setPlaying(false);
    else viewport.revealPoint(stop.current, stop.time);
    refreshDiagram();
  });
  isMoving = false;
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

function exportWindow() {
  return runTask("Exporting", async () => {
    const href = URL.createObjectURL(await (await sendRequest("perfetto", getWindowParameters())).blob());
    Object.assign(document.createElement("a"), { href, download: "reprise-trace.json" }).click();
    URL.revokeObjectURL(href);
  });
}

// The exact name of a process or component scrolls to its lane. Other text is searched for in the payloads.
function searchRun(text) {
  const lane = viewport.lanes.find(({ process, component }) => (process ?? component).name === text.trim());
  if (lane) return moveDiagram(0, lane.position * viewport.getLaneHeight() - viewport.scrollTop);
  const isLarge = viewport.run.accessCount > MAX_SEARCHED_ACCESS_COUNT;
  const [processes, scope] = isLarge ? [viewport.listVisibleProcesses(), "the visible lanes"] : [[], "the run"];
  return runTask(`Searching ${scope}`, async () => showMatches(text && await fetchJSON("search", { text, processes }), scope, selectAccess));
}

function showTooltip(event) {
  const [tooltip, mark] = [getElement("tooltip"), diagram.findMark(event.offsetX, event.offsetY)];
  tooltip.hidden = !mark;
  canvas.style.cursor = mark ? "pointer" : "";
  if (!mark) return;
  const { name } = viewport.findLane(mark.process).process;
  tooltip.textContent = `${name}:${mark.access} ${mark.label ?? mark.call} (${formatDuration((mark.reply ?? mark.end) - mark.start)})`;
  tooltip.style.left = `${Math.max(0, Math.min(event.offsetX + 12, viewport.width - 470))}px`;
  tooltip.style.top = `${Math.min(event.offsetY + 14, viewport.height - 50)}px`;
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
  canvas.addEventListener("click", (event) => dragDistance < 4 && selectAccess(diagram.findMark(event.offsetX, event.offsetY)));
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
    ["zoom-out", "-", () => zoomDiagram(2)], ["zoom-in", "+", () => zoomDiagram(0.5)], ["show-cause", "f", showCause], ["show-all", "0", showWholeRun],
    ["export", null, exportWindow], [null, "/", () => getElement("search").focus()], [null, "Escape", () => selectAccess(undefined)],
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
}

function measureCanvas() {
  [viewport.width, viewport.height] = [canvas.clientWidth, canvas.clientHeight];
}

runTask("Explaining the failure", async () => {
  const run = await fetchJSON("run");
  const gapCount = run.processes.reduce((count, process) => count + process.gapCount, 0);
  document.title = `${run.name} - Reprise`;
  getElement("run-name").textContent = run.name;
  getElement("run-summary").textContent = `${run.start} · ${formatDuration(run.duration)} · ${run.processes.length} processes · ${gapCount} gaps`;
  viewport = new Viewport(run);
  diagram = new Diagram(canvas, viewport);
  viewport.arrangeLanes(null);
  viewport.showTimes(0, run.duration, 0.03);
  measureCanvas();
  diagram.drawFrame();
  connectPointer();
  connectControls();
  try {
    await loadExplanation();
  } finally {
    new ResizeObserver(() => {
      measureCanvas();
      refreshDiagram();
    }).observe(canvas);
  }
});
