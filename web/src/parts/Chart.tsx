import { useEffect, useRef, useState } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import { clock, duration } from "../model/format";
import type { Mark } from "../model/marks";

export interface Point {
  time: number;
  value: number;
  /** Whether any migration was paused since the previous sample. */
  paused: boolean;
}

interface Props {
  title: string;
  points: Point[];
  marks: Mark[];
  format: (value: number) => string;
  /** The name of a colour in theme.css. */
  colour: string;
  /** The axis reaches at least this far, so that noise does not look like a peak. */
  least: number;
  /** Whether each value holds for the whole time since the previous sample. */
  stepped?: boolean;
}

const HEIGHT = 150;
const FONT = "Inter, system-ui, sans-serif";
const CLOCK_STEPS_S = [1, 2, 5, 10, 30, 60, 120, 300, 900, 1800, 3600, 10800, 21600, 86400, 864000];

const themed = (name: string) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

function shadePauses(plot: uPlot, points: Point[]) {
  const { ctx, bbox } = plot;
  const x = (index: number) => Math.round(plot.valToPos(points[index].time, "x", true));
  ctx.fillStyle = `${themed("warning")}26`;
  for (let index = 1; index < points.length; index++) {
    if (points[index].paused)
      ctx.fillRect(x(index - 1), bbox.top, x(index) - x(index - 1), bbox.height);
  }
}

function drawMarks(plot: uPlot, marks: Mark[]) {
  const { ctx, bbox } = plot;
  const pixel = devicePixelRatio;
  const right = bbox.left + bbox.width;
  let writtenTo = 0;
  ctx.save();
  ctx.font = `500 ${11 * pixel}px ${FONT}`;
  ctx.textAlign = "left";
  ctx.textBaseline = "bottom";
  ctx.lineWidth = pixel;
  for (const { time, kind, label } of marks) {
    const x = Math.round(plot.valToPos(time, "x", true)) + 0.5;
    if (x < bbox.left || x > right) continue;
    ctx.strokeStyle = ctx.fillStyle = themed(kind === "leader" ? "violet" : "grave");
    ctx.setLineDash(kind === "leader" ? [4 * pixel, 3 * pixel] : []);
    ctx.stroke(new Path2D(`M${x} ${bbox.top}v${bbox.height}`));
    const width = ctx.measureText(label).width;
    const left = Math.min(x - width / 2, right - width);
    if (left < writtenTo) continue;
    ctx.fillText(label, left, bbox.top - 2 * pixel);
    writtenTo = left + width + 8 * pixel;
  }
  ctx.restore();
}

export function Chart(props: Props) {
  const { title, points, marks, format, colour, least, stepped } = props;
  const box = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot>();
  const latest = useRef(props);
  latest.current = props;
  const [pointedAt, setPointedAt] = useState<number | null>();

  useEffect(() => {
    const axis = { font: `11px ${FONT}`, stroke: () => themed("faint"), ticks: { show: false } };
    const options: uPlot.Options = {
      width: box.current!.clientWidth,
      height: HEIGHT,
      padding: [18, 8, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, sync: { key: "job" } },
      scales: { y: { range: (_, __, max) => [0, Math.max(max * 1.1, least)] } },
      axes: [
        {
          ...axis,
          size: 24,
          space: 90,
          incrs: CLOCK_STEPS_S,
          grid: { show: false },
          values: (_, times) => times.map(clock),
        },
        {
          ...axis,
          size: 76,
          ...(format === duration && { incrs: [0.25, 0.5, ...CLOCK_STEPS_S] }),
          space: 24,
          grid: { stroke: () => themed("line"), width: 1 },
          values: (_, values) => values.map((value) => (value ? format(value) : "0")),
        },
      ],
      series: [
        {},
        {
          stroke: () => themed(colour),
          fill: () => `${themed(colour)}22`,
          width: 2,
          ...(stepped && { paths: uPlot.paths.stepped!({ align: -1 }) }),
          points: { show: false },
        },
      ],
      hooks: {
        drawClear: [(self) => shadePauses(self, latest.current.points)],
        draw: [(self) => drawMarks(self, latest.current.marks)],
        setCursor: [(self) => setPointedAt(self.cursor.idx)],
      },
    };
    const made = (plot.current = new uPlot(options, [[], []], box.current!));
    const sizes = new ResizeObserver(([{ contentRect }]) =>
      made.setSize({ width: contentRect.width, height: HEIGHT }),
    );
    sizes.observe(box.current!);
    return () => {
      sizes.disconnect();
      made.destroy();
    };
  }, []);

  useEffect(() => {
    plot.current!.setData([points.map(({ time }) => time), points.map(({ value }) => value)]);
  }, [points, marks]);

  const pointed = points[pointedAt ?? -1];
  const marked = marks.map(({ time, label }) => `${clock(time)} ${label}`);
  return (
    <figure class="chart">
      <figcaption>
        {title}
        <span>{pointed && `${format(pointed.value)} at ${clock(pointed.time)}`}</span>
      </figcaption>
      <div ref={box} role="img" aria-label={[`${title} over time`, ...marked].join("; ")} />
    </figure>
  );
}
