// The geometry of the diagram: which lanes and which time are visible, and where.

// headerWidth is the width of the lane names. See fitHeaderWidth.
export let headerWidth = 170;
export const AXIS_HEIGHT = 40;
const MIN_LANE_HEIGHT = 76;
const MAX_LANE_HEIGHT = 190;
const PRELOADED_LANE_COUNT = 4;
const MIN_DURATION = 0.002;

export class Viewport {
  // Times are milliseconds since the start of the run.
  start = 0;
  end = 1;
  scrollTop = 0;
  width = 0;
  height = 0;
  lanes = [];
  #laneByKey = new Map();
  #focusCount = 0;

  constructor(run) {
    this.run = run;
  }

  // Puts the lanes of an explanation first, with its hidden components after its first process,
  // so that racing requests meet in the middle.
  arrangeLanes(explanation) {
    const steps = explanation?.steps ?? [];
    const processLanes = this.run.processes.map((process) => ({ key: process.index, process }));
    const componentLanes = this.run.components.map((component) => ({ key: component.id, component }));
    const focusedProcesses = [...steps.map((step) => step.process), explanation?.process]
      .map((index) => processLanes.find((lane) => lane.key === index));
    const focusedComponents = steps.map((step) => componentLanes.find((lane) => lane.component.name === step.channel));
    const focused = new Set([focusedProcesses[0], ...focusedComponents, ...focusedProcesses].filter(Boolean));
    const others = componentLanes.length > 8 ? [...processLanes, ...componentLanes] : [processLanes[0], ...componentLanes, ...processLanes];
    this.lanes = [...new Set([...focused, ...others].filter(Boolean))];
    this.lanes.forEach((lane, position) => { lane.position = position; });
    this.#laneByKey = new Map(this.lanes.map((lane) => [lane.key, lane]));
    this.#focusCount = focused.size;
    this.scrollTop = 0;
  }

  // key is a process index or a component ID.
  findLane(key) {
    return this.#laneByKey.get(key);
  }

  getLaneHeight() {
    const visibleCount = Math.min(this.lanes.length, this.#focusCount > 1 ? this.#focusCount + 1.5 : Infinity);
    return Math.max(MIN_LANE_HEIGHT, Math.min(MAX_LANE_HEIGHT, (this.height - AXIS_HEIGHT) / visibleCount));
  }

  listVisibleLanes() {
    const laneHeight = this.getLaneHeight();
    return this.lanes.slice(Math.floor(this.scrollTop / laneHeight), Math.ceil((this.scrollTop + this.height - AXIS_HEIGHT) / laneHeight));
  }

  // Returns the processes that scrolling down shows next, whose lanes the server prepares.
  listNextProcesses() {
    const firstPosition = (this.listVisibleLanes().at(-1)?.position ?? 0) + 1;
    return this.lanes.slice(firstPosition, firstPosition + PRELOADED_LANE_COUNT).filter((lane) => lane.process).map((lane) => lane.key);
  }

  listVisibleProcesses() {
    return this.listVisibleLanes().filter((lane) => lane.process).map((lane) => lane.key);
  }

  getX(time) {
    return headerWidth + (time - this.start) / (this.end - this.start) * (this.width - headerWidth);
  }

  getY(lane) {
    return Math.round(AXIS_HEIGHT + (lane.position + 0.5) * this.getLaneHeight() - this.scrollTop);
  }

  findLaneAt(y) {
    return y > AXIS_HEIGHT ? this.lanes[Math.floor((y - AXIS_HEIGHT + this.scrollTop) / this.getLaneHeight())] : undefined;
  }

  getTime(x) {
    return this.start + (x - headerWidth) / (this.width - headerWidth) * (this.end - this.start);
  }

  showTimes(start, end, marginFraction = 0) {
    const duration = Math.min(Math.max(end - start, MIN_DURATION) * (1 + 2 * marginFraction), 4 * this.run.duration + 1);
    const center = Math.max(0, Math.min(this.run.duration, (start + end) / 2));
    [this.start, this.end] = [center - duration / 2, center + duration / 2];
  }

  zoomAround(time, factor) {
    this.showTimes(time - (time - this.start) * factor, time + (this.end - time) * factor);
  }

  moveByPixels(deltaX, deltaY) {
    const shift = this.getTime(deltaX) - this.getTime(0);
    this.showTimes(this.start + shift, this.end + shift);
    const maxScrollTop = this.lanes.length * this.getLaneHeight() - (this.height - AXIS_HEIGHT);
    this.scrollTop = Math.max(0, Math.min(maxScrollTop, this.scrollTop + deltaY));
  }

  // Pans only if the point is not visible.
  revealPoint(processIndex, time) {
    const lane = this.findLane(processIndex);
    const [x, y] = [this.getX(time), lane ? this.getY(lane) : this.height / 2];
    this.moveByPixels(x < headerWidth || x > this.width - 20 ? x - (headerWidth + this.width) / 2 : 0,
      y < AXIS_HEIGHT || y > this.height ? y - this.height / 2 : 0);
  }

  // Returns ticks at round times of day, about 170 pixels apart.
  listTicks() {
    const minStep = this.getTime(150) - this.getTime(0);
    const decimalSteps = [0.001, 0.01, 0.1, 1, 10, 100, 1000].flatMap((unit) => [unit, 2 * unit, 5 * unit]);
    const clockSteps = [10, 30, 60, 120, 300, 600, 1800, 3600, 21600, 86400].map((seconds) => seconds * 1000);
    const step = [...decimalSteps, ...clockSteps].find((candidate) => candidate >= minStep) ?? minStep;
    const ticks = [];
    for (let index = Math.ceil((this.start + this.run.timeOfDay) / step); index * step <= this.end + this.run.timeOfDay; index++) {
      const microseconds = Math.round(index * step * 1000);
      const fraction = String(microseconds % 1e6).padStart(6, "0").slice(0, Math.max(0, Math.ceil(3 - Math.log10(step))));
      const label = new Date(Math.floor(microseconds / 1000)).toISOString().slice(11, 19) + (fraction && `.${fraction}`);
      ticks.push({ x: this.getX(index * step - this.run.timeOfDay), label });
    }
    return ticks;
  }
}

export function fitHeaderWidth(nameWidth, canvasWidth) {
  headerWidth = Math.round(Math.max(170, Math.min(nameWidth + 24, canvasWidth / 3)));
}

export function formatDuration(milliseconds) {
  const [divisor, unit] = [[60000, "min"], [1000, "s"], [1, "ms"]].find(([size]) => milliseconds >= size) ?? [0.001, "µs"];
  return `${Number((milliseconds / divisor).toPrecision(3))} ${unit}`;
}
