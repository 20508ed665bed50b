/** A smaller difference between the two clocks may be their rounding, or a pause between reading them. */
const JUMP_MS = 500;

let slept = 0;
let skew = Date.now() - performance.now();

/**
 * Milliseconds that count sleep, so that leases end in it. `performance.now` can stand still meanwhile, so each
 * jump ahead of the wall clock is added.
 */
export function now(): number {
  const steady = performance.now();
  const jump = Date.now() - steady - skew;
  if (Math.abs(jump) > JUMP_MS && performance.now() - steady < JUMP_MS / 2) {
    skew += jump;
    slept += Math.max(jump, 0);
  }
  return steady + slept;
}
