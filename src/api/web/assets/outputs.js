// The one place that decides whether a controller's outputs may be called safe.

/** Each has a test, and what may then be said. The worst comes first. */
const VERDICTS = [
  [(each) => each.outputs_unknown, 'The outputs of a silent device may still be on.'],
  [(each) => each.unconfirmed_couplers || each.silent_couplers, 'Some couplers have not confirmed their safe values, so their outputs may still be on.'],
  [(each) => each.state === 'unknown' && each.unasked, 'It is not known whether the outputs are safe.'],
  // The last run may have ended with them on, and no copy has looked since.
  [(each) => ['starting', 'refused'].includes(each.state), 'No program drives the outputs. A device with no watchdog may still be on.'],
  [() => true, 'The outputs are safe.'],
];

/** A sentence about controllers whose programs do not run. It goes by the worst of them. */
export const aboutOutputs = (controllers) => VERDICTS.find(([applies]) => controllers.some(applies))[1];

/** Whether a host's answer to a stop says that it could not make all outputs safe. */
export const leftOutputsOn = (answer) => answer.includes('OUTPUTS MAY STILL BE ON');
