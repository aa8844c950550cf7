// Each kind of trouble: how it is known, what it means for the line, and what ends it.
//
// `applies` picks the controllers or hosts that have it, and `label` is its short name on one of
// them. `title` is given them all. A step is a sentence and a function from each of them to a
// command, less `vplc` and the description, and perhaps a test of whether the step is needed.
// Kinds are in order of urgency. No text here calls a controller's outputs safe: a kind with `halts`
// keeps the program from running, and outputs.js adds what is known of them.

import { ALARMS, DRAIN_HOST, START_HOST } from './alarms.js';
import { count } from './dom.js';

const are = (amount, noun) => `${count(amount, noun)} ${amount === 1 ? 'is' : 'are'}`;
const have = (amount, noun) => `${count(amount, noun)} ${amount === 1 ? 'has' : 'have'}`;
export const total = (items, list) => items.reduce((sum, each) => sum + (each[list]?.length ?? 0), 0);
export const couplersAre = (items, list) => are(total(items, list), 'coupler');

export const hasTripped = (each) => each.tripped_lately && each.primary !== null;
const silentNames = (each) => each.silent_couplers?.join(', ');
const senders = (each) => `no signals from ${each.silent_links.join(', ')}`;
const isStopped = (each) => each.state === 'stopped' && (each.halts?.includes('operator') ?? !each.lacks_inputs);
/** Nobody holds it, so it goes on by itself. */
const waits = (each) => each.state === 'stopped' && !isStopped(each);
const waitsForInputs = (each) => each.lacks_inputs && waits(each);
const lacksStandby = (each) => each.halts?.includes('standby');
const waitsForCouplers = (each) => waitsForInputs(each) && (each.silent_couplers || !each.silent_links);

const awaitsHosts = (each) => each.state === 'unknown' && !each.unasked && !each.stranded;

const WAITS = 'The program does not run. It goes on by itself when the inputs return, so keep clear of the machine.';
const HEAR_SENDERS = [
  ['End the trouble of the controllers that send. The signals then return by themselves.'],
  ['If those are running, check the network between the hosts. This shows which they are:', () => 'status'],
];
const haveField = (all) => all.some((each) => each.field);
const HEAR_COUPLERS = [
  ['Check the power and the network cable of each coupler that is named.'],
  ['If the field is not running, start it on its machine:', (each) => `field ${each.field ?? 'FIELD'}`, haveField],
  ['If a simulated coupler was switched off:', (each) => `coupler ${each.name} on`, haveField],
];
const hostsInTrouble = (_, plant) => plant.hosts.some((host) => !host.up || host.draining);
const FIND_DELAYS = [['If it goes on, look for hosts that are overloaded or lose packets:', () => 'status']];
const FIND_STANDBYS = [
  ['Bring back the hosts that are down or drained. The rest happens by itself.', undefined, hostsInTrouble],
  ['A standby is found and filled by itself. If that takes over a minute, look for alarms on the hosts:', () => 'status',
    (all, plant) => !hostsInTrouble(all, plant)],
];

export const CONTROLLER_TROUBLES = [
  {
    tone: 'alarm',
    applies: (each) => each.outputs_unknown,
    label: () => 'outputs of a silent device may be on',
    title: (all) => `${have(all.length, 'controller')} a silent device whose outputs may be on`,
    detail: silentNames,
    effect: 'The device cannot be told to go safe. Unless its own watchdog has acted, the machine may still be moving.',
    steps: [['Go to the machine, and make it safe by hand.'], ...HEAR_COUPLERS.slice(0, 2)],
  },
  {
    tone: 'alarm',
    applies: (each) => each.restarts_by_itself && (each.state === 'lost' || awaitsHosts(each)),
    label: () => 'lost, and restarts by itself',
    title: (all) => `${are(all.length, 'controller')} lost, and may restart at any moment`,
    detail: (each) => each.awaited && `waits for ${each.awaited.join(', ')}`,
    halts: true,
    effect: 'No copy is left running. It restarts by itself as soon as it can, so keep clear of the machine.',
    steps: [
      ['Start the hosts that are down. A restart needs all of the controller\'s hosts.', undefined, hostsInTrouble],
      ['If it stays lost, this restarts it or says why it cannot:',
        (each, all) => (all.length > 1 ? 'resume --lost' : `resume ${each.name}`)],
    ],
  },
  {
    tone: 'alarm',
    applies: (each) => each.state === 'lost' && !each.restarts_by_itself,
    label: () => 'lost',
    title: (all) => `${are(all.length, 'controller')} lost`,
    halts: true,
    effect: 'No copy is left running, until somebody restarts it.',
    steps: [
      ['Make sure that the machine may move. Then restart from the values on disk:',
        (each, all) => (all.length > 1 ? 'resume --lost' : `resume ${each.name}`)],
    ],
  },
  {
    tone: 'alarm',
    applies: (each) => awaitsHosts(each) && !each.restarts_by_itself,
    label: (each) => `waits for ${each.awaited.join(', ')}`,
    title: (all) => `${are(all.length, 'controller')} waiting for hosts that are down`,
    detail: (each) => `waits for ${each.awaited.join(', ')}`,
    halts: true,
    effect: 'No copy is left running. If one of those hosts stopped it cleanly, it starts when that host is back, so keep clear of the machine.',
    steps: [
      ['Start the hosts that are down. A restart needs all of the controller\'s hosts.', undefined, hostsInTrouble],
      ['If it is then lost, make sure that the machine may move, and restart from the values on disk:',
        (each, all) => (all.length > 1 ? 'resume --lost' : `resume ${each.name}`)],
    ],
  },
  {
    tone: 'alarm',
    applies: (each) => each.state === 'refused',
    label: () => 'refused',
    title: (all) => `${have(all.length, 'controller')} a program that this release refuses`,
    detail: (each) => each.fault,
    halts: true,
    effect: 'It does not start. Retained values are kept.',
    steps: [['Mend the program, and deploy it. It may then start at once, so keep clear of the machine.']],
  },
  {
    tone: 'alarm',
    applies: (each) => each.state === 'faulted',
    label: () => 'faulted',
    title: (all) => `${have(all.length, 'controller')} faulted`,
    detail: (each) => each.fault,
    halts: true,
    effect: 'The program met an error, and does not run. Retained values are kept.',
    steps: [
      ['Remove the cause: correct the value or the program, or roll back a deploy that brought it.'],
      ['Make sure that the machine may move, and restart:', (each) => `resume ${each.name}`],
    ],
  },
  {
    tone: 'alarm',
    applies: (each) => each.state === 'unknown' && !each.unasked && each.stranded,
    label: () => 'cut off',
    title: (all) => `${are(all.length, 'controller')} cut off from couplers or hosts`,
    detail: (each) => `too few answer ${each.stranded.join(', ')}`,
    halts: true,
    effect: 'The program does not run. It may go on by itself when they answer, so keep clear of the machine.',
    steps: [['Check the field and the network. Then see whether it needs a resume:', () => 'status']],
  },
  {
    tone: 'alarm',
    applies: (each) => each.state === 'unknown' && each.unasked,
    label: (each) => `unknown: could not ask ${each.unasked.join(', ')}`,
    title: (all) => `The state of ${count(all.length, 'controller')} is unknown`,
    detail: (each) => `could not ask ${each.unasked.join(', ')}`,
    halts: true,
    effect: 'The hosts that may run it do not answer. The machine may still be running.',
    steps: [['Look at the line before you restart anything, and ask from another computer:', () => 'status']],
  },
  {
    tone: 'alarm',
    applies: waitsForCouplers,
    label: () => 'waits for inputs',
    title: (all) => `${are(all.length, 'controller')} waiting for silent couplers`,
    detail: silentNames,
    halts: true,
    effect: WAITS,
    steps: HEAR_COUPLERS,
  },
  {
    tone: 'alarm',
    applies: (each) => waitsForInputs(each) && !waitsForCouplers(each),
    label: () => 'waits for a link',
    title: (all) => `${are(all.length, 'controller')} waiting for other controllers`,
    detail: senders,
    halts: true,
    effect: WAITS,
    steps: HEAR_SENDERS,
  },
  {
    tone: 'alarm',
    applies: (each) => waits(each) && lacksStandby(each),
    label: () => 'waits for a standby',
    title: (all) => `${are(all.length, 'controller')} waiting for a standby`,
    halts: true,
    effect: 'It may not run without one. It goes on by itself when it has one, so keep clear of the machine.',
    steps: [['To keep it from moving:', (each) => `stop ${each.name}`], ...FIND_STANDBYS],
  },
  {
    tone: 'alarm',
    applies: (each) => each.silent_couplers && !waitsForInputs(each) && !each.outputs_unknown,
    label: (each) => count(each.silent_couplers.length, 'silent coupler'),
    title: (all) => `${couplersAre(all, 'silent_couplers')} silent`,
    detail: silentNames,
    effect: 'The program has old or substitute inputs from them. One that hears no controller goes safe by its watchdog.',
    steps: HEAR_COUPLERS,
  },
  {
    tone: 'alarm',
    applies: (each) => each.locked_couplers,
    label: (each) => `${count(each.locked_couplers.length, 'coupler')} locked safe`,
    title: (all) => `${couplersAre(all, 'locked_couplers')} locked safe`,
    detail: (each) => each.locked_couplers.join(', '),
    effect: 'After a trip or a restart they keep their outputs safe, whatever the program says, until they are reset.',
    steps: [['Make sure that the machine may move. Then:', (each) => `reset ${each.name}`]],
  },
  {
    tone: 'warning',
    applies: (each) => each.maybe_locked_couplers,
    label: (each) => `${count(each.maybe_locked_couplers.length, 'coupler')} may be locked`,
    title: (all) => `${couplersAre(all, 'maybe_locked_couplers')} safe, and may be locked`,
    detail: (each) => each.maybe_locked_couplers.join(', '),
    effect: 'Within six scans they either follow the program, or show as locked.',
    steps: [['Keep clear of the machine until then.']],
  },
  {
    tone: 'warning',
    applies: isStopped,
    label: () => 'stopped',
    title: (all) => `${are(all.length, 'controller')} stopped`,
    halts: true,
    effect: 'The program is held until somebody starts it. The history says who stopped it, or why it came back stopped.',
    steps: [
      ['One that lacks inputs or a standby runs only once it has them, and then with no further warning.', undefined,
        (all) => all.some((each) => each.lacks_inputs || lacksStandby(each))],
      ['A stop may be on one disk only. If that disk is put back to an older copy, a resume can run the machine. Bring another host back.', undefined,
        (all) => all.some((each) => each.stop_on_one_disk)],
      ['Make sure that nobody is working on the machine, and let it go on:', (each) => `start ${each.name}`],
    ],
  },
  {
    tone: 'warning',
    applies: (each) => each.state === 'starting',
    label: () => 'starting',
    title: (all) => `${are(all.length, 'controller')} starting`,
    halts: true,
    effect: 'It starts by itself once its hosts and its couplers have answered.',
    steps: [
      ['Start the hosts that are down.', undefined, hostsInTrouble],
      HEAR_COUPLERS[1],
    ],
  },
  {
    tone: 'warning',
    applies: (each) => each.state === 'degraded' && each.primary === null,
    label: () => 'no primary answers',
    title: (all) => `${are(all.length, 'controller')} waiting for a primary`,
    effect: 'A standby is taking over, which normally takes under two scans. If this lasts, the program does not run, and the outputs are left to their watchdogs.',
    steps: [['If it lasts, check the network between the hosts and the couplers.'], HEAR_COUPLERS[1]],
  },
  {
    tone: 'warning',
    applies: (each) => each.silent_links && !waitsForInputs(each),
    label: () => 'links not valid',
    title: (all) => `${have(all.length, 'controller')} links that are not valid`,
    detail: senders,
    effect: 'It has no fresh signals from the controllers that are named. A program that runs may hold the machine by an interlock.',
    steps: HEAR_SENDERS,
  },
  {
    tone: 'alarm',
    applies: hasTripped,
    label: () => 'couplers tripped',
    title: (all) => `Couplers of ${count(all.length, 'controller')} have just tripped`,
    effect: 'Outputs came too late, so couplers went safe for a moment, which may have stopped their machines. The history names them.',
    steps: FIND_DELAYS,
  },
  {
    tone: 'warning',
    applies: (each) => each.forces,
    label: (each) => `${each.state}, ${count(each.forces, 'force')}`,
    title: (all) => `${have(all.length, 'controller')} forces`,
    detail: (each) => count(each.forces, 'force'),
    effect: "A force overrides the program's interlocks, and holds up a deploy. The history says who set it.",
    steps: [['When the work is done, release them:', (each) => `force ${each.name} --release-all`]],
  },
  {
    tone: 'warning',
    applies: (each) => each.state === 'degraded' && each.primary !== null && each.standbys_wanted > 0 && !each.lacks_witness,
    label: () => 'degraded',
    title: (all) => `${have(all.length, 'controller')} no standby`,
    effect: 'The machine runs as usual, but stops if the host of its primary fails. Do not patch or restart that host now.',
    detail: (each) => `only on ${each.primary}`,
    steps: FIND_STANDBYS,
  },
  {
    tone: 'warning',
    applies: (each) => each.lacks_witness,
    label: () => 'no third host',
    title: (all) => `${have(all.length, 'controller')} no third host`,
    effect: "With no coupler that answers, its standby needs a third host's word to take over. It stops if the host of its primary fails, so do not patch or restart that now.",
    detail: (each) => `on ${each.primary}`,
    steps: [FIND_STANDBYS[0], ['A controller with no couplers needs three hosts.']],
  },
  {
    tone: 'warning',
    applies: (each) => each.stops_with_rack !== undefined,
    label: (each) => `${each.state}, needs one rack`,
    title: (all) => `${count(all.length, 'controller')} would stop with one rack`,
    effect: 'The machine runs as usual, but stops if that rack fails. Do not switch the rack off now. This ends as soon as a host in another rack can take a copy or a vote.',
    detail: (each) => `rack ${each.stops_with_rack}`,
    steps: FIND_STANDBYS,
  },
  {
    tone: 'warning',
    applies: (each) => each.state === 'protected' && each.standbys.length < each.standbys_wanted,
    label: () => 'protected, one standby of two',
    title: (all) => `${have(all.length, 'controller')} one standby of two`,
    effect: 'The machine runs as usual, and survives the loss of one host but not of two.',
    steps: FIND_STANDBYS,
  },
  {
    tone: 'warning',
    applies: (each) => each.missed_lately && !hasTripped(each),
    label: () => 'missed periods',
    title: (all) => `${have(all.length, 'controller')} just missed periods`,
    effect: 'Outputs came late, and kept their last values meanwhile. Couplers trip if that lasts for their watchdog time.',
    steps: FIND_DELAYS,
  },
];

const whereabouts = (each) => (each.rack === each.name ? each.address : `${each.rack}, ${each.address}`);
const STANDBYS_TOOK_OVER = 'Standbys on other hosts have taken over its controllers, except any that are listed here.';

const alarmsOf = (host, kind) => (host.alarms ?? []).filter((text) => ALARMS.find(([pattern]) => pattern.test(text)) === kind);

export const HOST_TROUBLES = [
  {
    tone: 'alarm',
    applies: (each) => !each.up && !each.unasked,
    label: () => 'down',
    title: (all) => `${are(all.length, 'host')} down`,
    detail: whereabouts,
    effect: `${STANDBYS_TOOK_OVER} They return when it does.`,
    steps: [START_HOST],
  },
  {
    tone: 'alarm',
    applies: (each) => !each.up && each.unasked,
    label: () => 'no answer',
    title: (all) => `${are(all.length, 'host')} not answering`,
    detail: whereabouts,
    effect: `It is switched off, frozen or cut off. ${STANDBYS_TOOK_OVER}`,
    steps: [['Check its power and network. If it is frozen, restart the machine.'], START_HOST],
  },
  {
    tone: 'warning',
    applies: (each) => each.often_silent,
    label: () => 'often silent',
    title: (all) => `${have(all.length, 'host')} been silent again and again`,
    detail: whereabouts,
    effect: 'It answers now, but has frozen or been cut off twice in the last 30 s. Each time can cost a takeover.',
    steps: [DRAIN_HOST, ['Then check its load and its network.']],
  },
  ...ALARMS.map((kind) => ({
    tone: 'warning',
    applies: (each) => alarmsOf(each, kind).length > 0,
    label: () => 'alarm',
    title: (all) => `${have(all.length, 'host')} ${kind[1]}`,
    detail: (each) => alarmsOf(each, kind).join('; '),
    effect: kind[2],
    steps: kind[3],
  })),
  {
    tone: 'warning',
    applies: (each) => each.draining,
    label: () => 'drained',
    title: (all) => `${are(all.length, 'host')} drained`,
    effect: 'It takes no controller, even if other hosts fail, and stays so through restarts.',
    steps: [['When the work on it is done, put it back into service:', (each) => `drain ${each.name} --undo`]],
  },
];

export const REFUSING_PLANT = {
  tone: 'alarm',
  title: () => 'The hosts refuse this page',
  effect: 'The state of the lines is unknown, and all else on this page is out of date.',
  detail: (each) => each.refusal,
  steps: [['Put right what the host names, or sign in with read.token. To see the plant from its folder:', () => 'status']],
};

export const SILENT_PLANT = {
  tone: 'alarm',
  title: () => 'No host answers',
  effect: 'This page cannot tell whether the plant was shut down, has lost power, or runs on beyond a cut. Keep clear of the machines until you know. All else on this page is out of date.',
  steps: [
    ["Check this computer's network, and ask from another:", () => 'status'],
    ['After a shutdown, start the fields and hosts. The machines then start by themselves.'],
    ['After a power cut, start the fields and hosts. Make sure that the machines may move, and then:', () => 'resume --lost'],
  ],
};
