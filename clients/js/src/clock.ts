/** A smaller difference between two clocks may be their rounding, or a pause between reading them. */
const JUMP_MS = 500;
/** By then every link that was there at a jump has had a new stamp, or has passed its fence. */
const FENCE_MS = 10_500;

let slept = 0;
let skew = Date.now() - performance.now();
/** Says how long the machine has slept since it was last asked, if the system knows. */
let takeSleep: (() => number) | undefined;
/** The recent jumps that may have been steps of the wall clock, in which no time has passed for anybody else. */
const doubt = { ms: 0, until: 0 };

/** From now on, sleep is told from a step of the wall clock by a clock that counts only the first. */
export function trustUptime(uptimeMs: () => number): void {
  let before = uptimeMs() - performance.now();
  takeSleep ??= () => {
    const sleep = uptimeMs() - performance.now() - before;
    before += sleep;
    return sleep;
  };
}

/**
 * Milliseconds that count sleep, so that leases end in it. `performance.now` can stand still meanwhile, which shows
 * as a jump ahead of the wall clock.
 */
export function now(): number {
  const steady = performance.now();
  const jump = Date.now() - steady - skew;
  if (Math.abs(jump) > JUMP_MS && performance.now() - steady < JUMP_MS / 2) {
    skew += jump;
    slept += Math.max(takeSleep?.() ?? jump, 0);
    if (!takeSleep && jump > 0) {
      doubt.ms = jump + (steady < doubt.until ? doubt.ms : 0);
      doubt.until = steady + FENCE_MS;
    }
  }
  return steady + slept;
}

/** By how much the core may overrate the time on other nodes. */
export function mayBeAheadMs(): number {
  now();
  return performance.now() < doubt.until ? doubt.ms : 0;
}

/** How long it takes until other nodes have surely stopped what the core now says that they have. */
export function untilSureMs(): number {
  return Math.max(0, Math.min(doubt.ms, doubt.until - performance.now()));
}
