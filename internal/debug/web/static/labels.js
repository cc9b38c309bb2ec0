// Places labels beside their points so that none overlap. A label that has no room is left out.

import { headerWidth } from "./viewport.js";

const BADGE_RADIUS = 9;
const PADDING = 7;
const LINE_HEIGHT = 16;
const LANE_CLEARANCE = 13;
const MAX_LABEL_COUNT = 150;
const TEXT_STYLE = { size: 11, isCode: true };
const NOTE_STYLE = { size: 13, isBold: true };

function hasOverlap(a, b) {
  const margin = 4;
  return a.x < b.x + b.width + margin && b.x < a.x + a.width + margin && a.y < b.y + b.height + 2 && b.y < a.y + a.height + 2;
}

export class LabelLayer {
  #labels = [];
  #boxes = [];

  constructor(painter, viewport) {
    this.painter = painter;
    this.viewport = viewport;
  }

  // label has a point, text, color, priority and side (-1 for above). A step of the
  // explanation also has a number, and may have a note.
  addLabel(label) {
    if (label.point.x >= headerWidth && label.point.x <= this.viewport.width) this.#labels.push(label);
  }

  drawLabels() {
    const labels = this.#labels.sort((a, b) => b.priority - a.priority).slice(0, MAX_LABEL_COUNT);
    for (const label of labels) {
      const box = this.#placeLabel(label);
      if (!box) continue;
      this.#boxes.push(box);
      if (label.number) this.#drawStep(label, box);
      else this.painter.drawText(box.text, box.x + PADDING, box.y + box.height / 2, { ...TEXT_STYLE, color: label.color, isBold: label.priority > 0 });
    }
    const badgePoints = [];
    for (const label of labels.filter((candidate) => candidate.number)) {
      // A badge that would cover an earlier one moves to its right.
      const point = { ...label.point };
      for (const other of badgePoints) if (other.y === point.y && Math.abs(other.x - point.x) < 2 * BADGE_RADIUS) point.x = other.x + 2 * BADGE_RADIUS + 1;
      badgePoints.push(point);
      this.painter.drawDot(point, BADGE_RADIUS, { color: "text" });
      this.painter.drawText(String(label.number), point.x, point.y + 0.5, { color: "background", align: "center", isBold: true });
    }
  }

  // Tries the preferred side before the other, and the full text before a shortened one.
  #placeLabel(label) {
    const { painter, viewport } = this;
    const { point } = label;
    const height = label.note ? 2 * LINE_HEIGHT + 8 : LINE_HEIGHT + (label.number ? 6 : 0);
    for (const side of label.priority > 0 ? [label.side, -label.side] : [label.side]) {
      for (const maxWidth of label.priority > 0 ? [430, 300, 190] : [260]) {
        const text = painter.shortenText(label.text, maxWidth, TEXT_STYLE);
        const width = 2 * PADDING + Math.max(painter.measureText(text, TEXT_STYLE), painter.measureText(label.note ?? "", NOTE_STYLE));
        const y = side < 0 ? point.y - LANE_CLEARANCE - height : point.y + LANE_CLEARANCE;
        const box = (label.priority > 0 ? [point.x - 14, point.x + 14 - width] : [point.x - PADDING])
          .map((x) => ({ x: Math.max(headerWidth + 4, Math.min(x, viewport.width - width - 4)), y, width, height, text }))
          .find((candidate) => !this.#boxes.some((placed) => hasOverlap(placed, candidate)));
        if (box) return box;
      }
    }
    return undefined;
  }

  #drawStep(label, box) {
    const { painter } = this;
    const isAlarm = Boolean(label.note);
    painter.fillRectangle(box.x, box.y, box.width, box.height, { color: "background", border: label.color, radius: 5, lineWidth: isAlarm ? 1.6 : 1 });
    if (isAlarm) painter.drawText(label.note, box.x + PADDING, box.y + 13, { ...NOTE_STYLE, color: "error" });
    painter.drawText(box.text, box.x + PADDING, box.y + box.height - 11, { ...TEXT_STYLE, color: "text" });
  }
}
