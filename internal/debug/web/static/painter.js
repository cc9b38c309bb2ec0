// Drawing primitives. Colors are the names of the custom properties in style.css.

export class Painter {
  #properties = new Map();

  constructor(canvas) {
    this.canvas = canvas;
    this.context = canvas.getContext("2d");
  }

  getProperty(name) {
    if (!this.#properties.has(name)) this.#properties.set(name, getComputedStyle(this.canvas).getPropertyValue(`--${name}`));
    return this.#properties.get(name);
  }

  startFrame(width, height) {
    [this.canvas.width, this.canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
    this.context.scale(devicePixelRatio, devicePixelRatio);
    this.context.textBaseline = "middle";
  }

  #applyStyle({ color, lineWidth = 1, dash = [], alpha = 1 }) {
    const value = this.getProperty(color);
    Object.assign(this.context, { fillStyle: value, strokeStyle: value, lineWidth, globalAlpha: alpha });
    this.context.setLineDash(dash);
    this.context.beginPath();
  }

  fillRectangle(x, y, width, height, style) {
    this.#applyStyle(style);
    this.context.roundRect(x, y, width, height, style.radius ?? 0);
    this.context.fill();
    if (style.border) {
      this.context.strokeStyle = this.getProperty(style.border);
      this.context.stroke();
    }
  }

  fillStripes(x, y, width, height, color) {
    this.context.save();
    this.#applyStyle({ color, lineWidth: 2, alpha: 0.55 });
    this.context.rect(x, y, width, height);
    this.context.clip();
    this.context.beginPath();
    for (let offset = 0; offset < width + height; offset += 8) {
      this.context.moveTo(x + offset, y);
      this.context.lineTo(x + offset - height, y + height);
    }
    this.context.stroke();
    this.context.restore();
  }

  drawLine(points, style) {
    this.#applyStyle(style);
    for (const point of points) this.context.lineTo(point.x, point.y);
    this.context.stroke();
  }

  // Draws an arrow that bends by style.bend pixels and stops style.inset pixels short of its end.
  drawArrow(from, to, style) {
    const control = { x: (from.x + to.x) / 2, y: (from.y + to.y) / 2 + 2 * (style.bend ?? 0) };
    const angle = Math.atan2(to.y - control.y, to.x - control.x);
    const retreat = (point, distance, turn = 0) => ({ x: point.x - distance * Math.cos(angle + turn), y: point.y - distance * Math.sin(angle + turn) });
    const headSize = 5 + 2.2 * (style.lineWidth ?? 1);
    const tip = retreat(to, style.inset ?? 0);
    const base = retreat(tip, headSize / 2);
    this.#applyStyle(style);
    this.context.moveTo(from.x, from.y);
    this.context.quadraticCurveTo(control.x, control.y, base.x, base.y);
    this.context.stroke();
    this.context.beginPath();
    for (const point of [tip, retreat(tip, headSize, 0.42), retreat(tip, headSize, -0.42)]) this.context.lineTo(point.x, point.y);
    this.context.fill();
  }

  drawDot(point, radius, style) {
    this.#applyStyle({ lineWidth: 2, ...style });
    this.context.arc(point.x, point.y, radius, 0, 2 * Math.PI);
    if (style.isHollow) this.context.fillStyle = this.getProperty("background");
    this.context.fill();
    this.context.stroke();
  }

  drawDiamond(point, radius, style) {
    this.#applyStyle(style);
    for (const [x, y] of [[0, -1], [1, 0], [0, 1], [-1, 0]]) this.context.lineTo(point.x + x * radius, point.y + y * radius);
    this.context.fill();
  }

  measureText(text, { size = 12, isBold = false, isCode = false }) {
    this.context.font = `${isBold ? "bold " : ""}${size}px ${this.getProperty(isCode ? "monospace" : "sans-serif")}`;
    return this.context.measureText(text).width;
  }

  shortenText(text, maxWidth, style) {
    const width = this.measureText(text, style);
    return width <= maxWidth ? text : `${text.slice(0, Math.max(0, Math.floor(text.length * maxWidth / width) - 1))}…`;
  }

  // Names of scripts and hosts often differ only at their ends.
  shortenMiddle(text, maxWidth, style) {
    const { length } = this.shortenText(text, maxWidth, style);
    return this.measureText(text, style) <= maxWidth ? text : `${text.slice(0, (length - 1) / 2)}…${text.slice(text.length - Math.floor(length / 2))}`;
  }

  drawText(text, x, y, style) {
    this.#applyStyle(style);
    this.measureText(text, style);
    this.context.textAlign = style.align ?? "left";
    this.context.fillText(text, x, y);
  }
}
