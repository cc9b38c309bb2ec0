// The space-time diagram. Time runs to the right, and each process and hidden component has a lane.
// A request runs from its process to a dot on its component, which stands for its effect, and back.

import { LabelLayer } from "./labels.js";
import { Painter } from "./painter.js";
import { AXIS_HEIGHT, fitHeaderWidth, formatDuration, headerWidth } from "./viewport.js";

const KIND_COLORS = { read: "read", write: "write", error: "error", request: "muted", output: "text" };
const DASH = [6, 4];
const NAME_STYLE = { color: "text", size: 13, isBold: true };

export function getMarkKey(mark) {
  return `${mark.process}:${mark.access}`;
}

export class Diagram {
  // window is the last response of api/window, with the times that it was requested for.
  window = { lanes: [], edges: [] };
  explanation = null;
  replayStop = null;
  // selected and each of matches have a process, an access and a time.
  selected = undefined;
  matches = [];
  #targets = [];
  #arrows = [];
  #stepByKey = new Map();
  // Requests and edges outside the explanation fade beside it, and when there are many.
  #contextAlpha = 1;

  constructor(canvas, viewport) {
    this.painter = new Painter(canvas);
    this.viewport = viewport;
  }

  // Returns the mark that is nearest to a point, if one is within reach.
  findMark(x, y) {
    const getDistance = (target) => Math.hypot(target.x - x, target.y - y) - target.priority;
    return this.#targets.filter((target) => getDistance(target) < 9).sort((a, b) => getDistance(a) - getDistance(b))[0]?.mark;
  }

  // Returns the text that explains the arrow nearest to a point, and the access at its head, if one is within reach.
  findArrow(x, y) {
    const getDistance = ({ from, to, bend }) => {
      const [dx, dy] = [to.x - from.x, to.y - from.y];
      const fraction = Math.max(0, Math.min(1, ((x - from.x) * dx + (y - from.y) * dy) / (dx * dx + dy * dy || 1)));
      return Math.hypot(from.x + fraction * dx - x, from.y + fraction * dy + 4 * fraction * (1 - fraction) * bend - y);
    };
    return this.#arrows.filter((arrow) => getDistance(arrow) < 5).sort((a, b) => getDistance(a) - getDistance(b))[0];
  }

  // Widens the lane headers for long names, up to a third of the canvas.
  fitHeaders() {
    const names = this.viewport.lanes.map(({ process, component }) => (process ?? component).name);
    const longest = names.reduce((first, second) => (second.length > first.length ? second : first), "");
    fitHeaderWidth(this.painter.measureText(longest, NAME_STYLE), this.viewport.width);
  }

  drawFrame() {
    const { viewport, painter } = this;
    painter.startFrame(viewport.width, viewport.height);
    [this.#targets, this.#arrows] = [[], []];
    this.#stepByKey = new Map(this.explanation?.steps.map((step, index) => [getMarkKey(step), { ...step, number: index + 1 }]));
    const labels = new LabelLayer(painter, viewport);
    const lanes = viewport.listVisibleLanes();
    const loadedLanes = this.window.lanes.filter((loaded) => lanes.includes(viewport.findLane(loaded.process)));
    const marks = loadedLanes.flatMap((loaded) => loaded.marks ?? []);
    const isStepVisible = this.explanation?.steps.some((step) => step.time >= viewport.start && step.time <= viewport.end);
    this.#contextAlpha = (isStepVisible ? 0.3 : 0.7) * Math.min(1, 12 / Math.sqrt(marks.length + 1));
    lanes.filter((lane) => lane.component).forEach((lane) => this.#fillLane(lane, viewport.width));
    this.#drawStaleInterval();
    lanes.forEach((lane) => this.#drawLane(lane, labels));
    loadedLanes.forEach((loaded) => this.#drawSummary(loaded, labels));
    this.#drawHighlights();
    marks.forEach((mark) => this.#drawAccess(mark, labels));
    this.window.edges.forEach((edge) => this.#drawEdge(edge));
    marks.filter((mark) => mark.channel).forEach((mark) => this.#drawRequest(mark));
    this.#addStepLabels(marks, labels);
    this.#drawCut(lanes);
    labels.drawLabels();
    this.#drawHeaders(lanes);
    this.#drawAxis();
  }

  #getPoint(laneKey, time) {
    const lane = this.viewport.findLane(laneKey);
    // The canvas drops shapes whose coordinates are far outside of it.
    return lane && { x: Math.max(-1e5, Math.min(1e5, this.viewport.getX(time))), y: this.viewport.getY(lane) };
  }

  // The effect of a request lies between its send and its reply. Without a reply it is drawn just after the send.
  #getEffectPoint(mark) {
    const point = this.#getPoint(mark.channel, (mark.start + (mark.reply ?? mark.start)) / 2);
    return point && mark.reply === undefined ? { x: point.x + 14, y: point.y } : point;
  }

  #fillLane(lane, width) {
    const height = this.viewport.getLaneHeight();
    this.painter.fillRectangle(0, this.viewport.getY(lane) - height / 2, width, height - 1, { color: "component" });
  }

  #drawLane(lane, labels) {
    const { viewport, painter } = this;
    const [y, height] = [viewport.getY(lane), viewport.getLaneHeight()];
    if (lane.component) {
      painter.drawLine([{ x: 0, y }, { x: viewport.width, y }], { color: "faint", lineWidth: 2 });
      return;
    }
    const { process } = lane;
    const [start, end] = [this.#getPoint(lane.key, process.start), this.#getPoint(lane.key, process.end)];
    painter.drawLine([{ x: 0, y: y + height / 2 }, { x: viewport.width, y: y + height / 2 }], { color: "border" });
    painter.drawLine([start, end], { color: "muted", lineWidth: 2 });
    painter.fillRectangle(end.x - 2, y - 9, 4, 18, { color: process.hasFailed ? "error" : "muted" });
    if (process.hasFailed) labels.addLabel({ point: end, text: process.status, color: "error", priority: 2, side: 1 });
  }

  // Shades the time during which a script acted on a stale read.
  #drawStaleInterval() {
    const steps = this.explanation?.steps ?? [];
    const read = steps.find((step) => step.note === "stale read");
    const write = steps.find((step) => step.note === "overwrites it");
    const [start, end] = [read && this.#getPoint(read.process, read.time), write && this.#getPoint(write.process, write.time)];
    if (!start || !end) return;
    this.painter.fillRectangle(start.x, AXIS_HEIGHT, end.x - start.x, this.viewport.height, { color: "warning-surface", alpha: 0.7 });
    const text = `${formatDuration(write.time - read.time)} from read to write, unprotected`;
    if (this.painter.measureText(text, {}) < end.x - start.x) {
      this.painter.drawText(text, (start.x + end.x) / 2, AXIS_HEIGHT + 12, { color: "write", align: "center" });
    }
  }

  // Draws the gaps of a lane, and its activity if it has too many accesses to draw each.
  #drawSummary(loaded, labels) {
    const { viewport, painter } = this;
    const y = viewport.getY(viewport.findLane(loaded.process));
    const bins = loaded.bins ?? [];
    const [left, maxCount] = [viewport.getX(this.window.start), Math.max(1, ...bins)];
    const binWidth = (viewport.getX(this.window.end) - left) / bins.length;
    bins.forEach((count, index) => {
      const height = count && 3 + 0.4 * viewport.getLaneHeight() * Math.sqrt(count / maxCount);
      painter.fillRectangle(left + index * binWidth, y - height / 2, binWidth * 0.8, height, { color: "faint" });
    });
    for (const time of loaded.errorTimes ?? []) painter.drawDiamond({ x: viewport.getX(time), y }, 6, { color: "error" });
    for (const gap of loaded.gaps ?? []) {
      const start = Math.max(viewport.getX(gap.start), 0);
      const width = Math.max(8, Math.min(viewport.getX(gap.end ?? viewport.end), viewport.width) - start);
      painter.fillRectangle(start, y - 14, width, 28, { color: "error-surface", border: "error" });
      painter.fillStripes(start, y - 14, width, 28, "error");
      labels.addLabel({ point: { x: Math.max(start, headerWidth), y }, text: gap.text, color: "error", priority: 3, side: 1 });
    }
  }

  // These need no mark, so they also show in a lane that is too busy to draw each access.
  #drawHighlights() {
    const selectedPoint = this.selected && this.#getPoint(this.selected.process, this.selected.time);
    if (selectedPoint) this.painter.drawDot(selectedPoint, 15, { color: "selection" });
    for (const match of this.matches) {
      const point = this.#getPoint(match.process, match.time);
      if (point) this.painter.drawDot(point, 11, { color: "match" });
    }
  }

  #drawAccess(mark, labels) {
    const { painter } = this;
    const [start, end] = [this.#getPoint(mark.process, mark.start), this.#getPoint(mark.process, mark.end)];
    const [key, isError] = [getMarkKey(mark), mark.kind === "error"];
    const color = mark.isRefused ? "error" : KIND_COLORS[mark.kind] ?? "faint";
    painter.fillRectangle(start.x - 1, start.y - 4, Math.max(2, end.x - start.x), 8, { color: isError ? "error" : "faint", alpha: isError ? 0.35 : 0.7 });
    const point = isError ? end : start;
    if (isError) painter.drawDiamond(point, 8, { color });
    else if (mark.label) painter.drawDot(point, 2.5, { color });
    this.#targets.push({ ...point, mark, priority: mark.label ? 4 : 0 });
    if (mark.label && !this.#stepByKey.has(key)) {
      labels.addLabel({ point, text: mark.label, color: color === "error" ? color : "muted", priority: isError ? 2 : 0, side: this.#getLabelSide(mark) });
    }
  }

  // A label goes on the side of the lane that its request does not cross.
  #getLabelSide(mark) {
    const component = this.viewport.findLane(mark.channel) ?? this.viewport.lanes.find((lane) => lane.component);
    return component?.position < this.viewport.findLane(mark.process).position ? 1 : -1;
  }

  #drawRequest(mark) {
    const { painter } = this;
    const effect = this.#getEffectPoint(mark);
    if (!effect || effect.y < 0 || effect.y > this.viewport.height) return;
    const isStep = this.#stepByKey.has(getMarkKey(mark));
    const color = mark.isRefused ? "error" : KIND_COLORS[mark.kind];
    const alpha = isStep ? 1 : this.#contextAlpha;
    const radius = isStep ? 6 : 3;
    painter.drawArrow(this.#getPoint(mark.process, mark.start), effect, { color, alpha, lineWidth: isStep ? 2 : 1, inset: radius + 1 });
    if (mark.reply !== undefined) painter.drawLine([effect, this.#getPoint(mark.process, mark.reply)], { color, alpha: alpha * 0.5 });
    else painter.drawText("no reply", effect.x, effect.y + 18, { color: "error", isBold: true, align: "center" });
    painter.drawDot(effect, radius, { color, alpha: isStep ? 1 : 0.6, isHollow: mark.kind !== "write" });
    this.#targets.push({ ...effect, mark, priority: 4 });
    const text = `Request to ${this.viewport.findLane(mark.channel).component.name}: ${mark.label}`;
    this.#arrows.push({ from: this.#getPoint(mark.process, mark.start), to: effect, bend: 0, mark, text });
  }

  #drawEdge(edge) {
    const toStep = this.#stepByKey.get(getMarkKey(edge.to));
    const fromStep = this.#stepByKey.get(getMarkKey(edge.from));
    const isEmphasized = toStep?.after.some((link) => link.from === fromStep?.location);
    const from = (edge.isInferred && edge.from.channel && this.#getEffectPoint(edge.from)) || this.#getPoint(edge.from.process, edge.from.start);
    const to = (edge.isInferred && edge.to.channel && this.#getEffectPoint(edge.to)) || this.#getPoint(edge.to.process, edge.to.end);
    if (!from || !to) return;
    // Arcs along one lane alternate sides, so that consecutive edges stay apart.
    const side = (toStep?.number ?? 0) % 2 ? -1 : 1;
    const bend = from.y === to.y ? side * Math.min(0.3 * this.viewport.getLaneHeight(), 14 + Math.abs(to.x - from.x) / 8) : 0;
    const color = edge.isRejected ? "error" : edge.isInferred ? "inferred" : "recorded";
    const alpha = isEmphasized ? 1 : this.#contextAlpha;
    this.painter.drawArrow(from, to, { color, alpha, bend, dash: edge.isInferred ? DASH : [], lineWidth: isEmphasized ? 2.2 : 1, inset: isEmphasized ? 8 : 3 });
    this.#arrows.push({ from, to, bend, mark: edge.to, text: edge.reason });
    if ((isEmphasized || edge.isRejected) && Math.abs(to.x - from.x) > 70) {
      const text = edge.isRejected ? "rejected" : edge.confidence;
      const [x, y] = [(from.x + to.x) / 2, (from.y + to.y) / 2];
      this.painter.drawText(text, bend ? x : x + 14, y + bend + 11 * Math.sign(bend), { color, align: bend ? "center" : "left", size: 11 });
    }
  }

  #addStepLabels(marks, labels) {
    const markByKey = new Map(marks.map((mark) => [getMarkKey(mark), mark]));
    for (const [key, step] of this.#stepByKey) {
      const mark = markByKey.get(key) ?? step;
      // Steps that coincide in their process are told apart by their components.
      const isCrowded = [...this.#stepByKey.values()].some((other) => other.process === step.process && other.channel !== step.channel &&
        Math.abs(this.viewport.getX(other.time) - this.viewport.getX(step.time)) < 20);
      const point = (isCrowded && mark.kind && this.#getEffectPoint(mark)) || this.#getPoint(step.process, step.time);
      if (!point) continue;
      labels.addLabel({ point, text: mark.label ?? step.text, note: step.note, number: step.number,
        color: KIND_COLORS[mark.kind] ?? "text", priority: 4, side: this.#getLabelSide(mark) });
    }
  }

  isOmittedByReplay({ process }) {
    return Boolean(process && this.replayStop) && !this.replayStop.positions.some((position) => position.process === process.index);
  }

  // Draws where the replay stands in each lane, and fades what it has not run yet.
  #drawCut(lanes) {
    const { replayStop, viewport, painter } = this;
    if (!replayStop) return;
    const height = viewport.getLaneHeight();
    const points = lanes.flatMap((lane) => {
      const position = replayStop.positions.find((candidate) => candidate.process === lane.key);
      const time = position?.gapTime ?? (replayStop.hasEnded ? Infinity : Math.min(position?.time ?? Infinity, replayStop.time));
      const point = this.#getPoint(lane.key, this.isOmittedByReplay(lane) ? -Infinity : time);
      painter.fillRectangle(point.x, point.y - height / 2, 2e5, height, { color: "background", alpha: 0.6 });
      if (this.isOmittedByReplay(lane) || time === Infinity) return [];
      if (lane.key === replayStop.current) painter.drawDot(point, 13, { color: "text", alpha: 0.25 });
      return [{ x: point.x, y: point.y - height / 2 }, { x: point.x, y: point.y + height / 2 }];
    });
    painter.drawLine(points, { color: "text", lineWidth: 2 });
  }

  #drawHeaders(lanes) {
    const { viewport, painter } = this;
    painter.fillRectangle(-1, 0, headerWidth + 1, viewport.height + 1, { color: "background", border: "border" });
    for (const lane of lanes) {
      const { process, component } = lane;
      const y = viewport.getY(lane);
      if (component) this.#fillLane(lane, headerWidth - 1);
      const lines = [
        [(process ?? component).name, NAME_STYLE],
        [component ? `hidden · ${component.protocol}` : `${this.isOmittedByReplay(lane) ? "not replayed · " : ""}${process.host}`, { color: "muted", size: 11 }],
        [[process?.hasFailed && process.status, process?.gapCount && `gaps: ${process.gapCount}`].filter(Boolean).join(", "), { color: "error", size: 11, isBold: true }],
      ];
      lines.forEach(([text, style], index) => painter.drawText(painter.shortenMiddle(text, headerWidth - 22, style), 14, y - 8 + 17 * index, style));
    }
    const visibleFraction = (viewport.height - AXIS_HEIGHT) / (viewport.lanes.length * viewport.getLaneHeight());
    if (visibleFraction < 1) {
      const length = Math.max(20, (viewport.height - AXIS_HEIGHT) * visibleFraction);
      painter.fillRectangle(2, AXIS_HEIGHT + viewport.scrollTop * visibleFraction, 4, length, { color: "faint", radius: 2 });
    }
  }

  // The bar above the times shows which part of the run is visible.
  #drawAxis() {
    const { viewport, painter } = this;
    painter.fillRectangle(-1, -1, viewport.width + 2, AXIS_HEIGHT + 1, { color: "background", border: "border" });
    for (const { x, label } of viewport.listTicks()) {
      painter.drawLine([{ x, y: AXIS_HEIGHT - 6 }, { x, y: AXIS_HEIGHT }], { color: "muted" });
      painter.drawText(label, x, AXIS_HEIGHT - 15, { color: "muted", size: 11, align: "center" });
    }
    const getOverviewX = (time) => headerWidth + Math.max(0, Math.min(1, time / viewport.run.duration)) * (viewport.width - headerWidth - 10);
    const [left, right] = [getOverviewX(viewport.start), getOverviewX(viewport.end)];
    painter.fillRectangle(headerWidth, 7, viewport.width - headerWidth - 10, 5, { color: "component", radius: 2 });
    painter.fillRectangle(left, 7, Math.max(4, right - left), 5, { color: "muted", radius: 2 });
    painter.drawText(`${formatDuration(viewport.end - viewport.start)} shown`, 14, 11, { color: "muted", size: 11 });
  }
}
