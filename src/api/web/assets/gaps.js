// The histogram of gaps. Its scale is logarithmic, so that one late gap among millions shows.

import { number, svg } from './dom.js';

const WIDTH = 640;
const BASE = 170;
const TALLEST = 135;
/** From here up to the limit, a gap is close enough to deserve colour. */
const NEAR_PERCENT = 175;

export function drawGaps({ gaps, gap_edges_percent: edges, gap_limit_percent: limit }) {
  const step = WIDTH / gaps.length;
  const scale = TALLEST / Math.log(Math.max(...gaps, 1) + 1);
  const bars = gaps.map((amount, index) => {
    const from = edges[index - 1] ?? 0;
    const tone = from >= limit ? 'alarm' : from >= NEAR_PERCENT ? 'warning' : 'normal';
    const height = Math.log(amount + 1) * scale;
    return svg('g', { class: amount > 0 ? tone : 'normal' },
      svg('rect', { x: index * step + 4, y: BASE - height, width: step - 8, height, rx: 2 }),
      svg('text', { x: (index + 0.5) * step, y: BASE - height - 6 }, number(amount)));
  });
  const limitX = (edges.indexOf(limit) + 1) * step;
  return svg('svg', { viewBox: `0 0 ${WIDTH} ${BASE + 38}`, role: 'img', 'aria-label': 'Histogram of gaps' },
    ...bars,
    svg('line', { x1: 0, x2: WIDTH, y1: BASE, y2: BASE }),
    ...edges.map((edge, index) => svg('text', { x: (index + 1) * step, y: BASE + 16 }, edge / 100)),
    svg('line', { class: 'limit', x1: limitX, x2: limitX, y1: 18, y2: BASE }),
    svg('text', { x: limitX, y: 11 }, `Limit: ${limit / 100} periods`),
    svg('text', { x: WIDTH / 2, y: BASE + 34 }, 'Gap, in periods. Heights are logarithmic'));
}
