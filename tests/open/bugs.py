"""The open bugs that the scripts of cases/ show. Once a bug is fixed, delete its row."""

import enum
import typing


class Shows(enum.Enum):
    ALWAYS = "the test fails if the bug is gone"
    SOMETIMES = "it is a race or needs a band of load, so the test is skipped if it does not show"
    ON_REQUEST = "the same, but it takes minutes, much CPU or loop devices"


class Bug(typing.NamedTuple):
    entry: str  # Its file in journal/bugs.
    case: str  # Its script.
    shows: Shows
    reason: str  # A pattern for the script's last line.


BUGS = [
    Bug("busy-cpu-delays-streams",
        "busy_cpu_delays_a_panels_stop",
        Shows.SOMETIMES, "got up to"),
    Bug("drain-trips-a-slow-device",
        "drain_trips_a_slow_device",
        Shows.ON_REQUEST, "got safe values in drain"),
    Bug("full-network-keeps-a-large-plant-down",
        "narrow_network_trips_adapters",
        Shows.ON_REQUEST, "tripped adapters"),
    Bug("healing-a-rack-takes-minutes",
        "healing_a_rack_takes_minutes",
        Shows.ON_REQUEST, "all seats moved in 45 s"),
    Bug("kb27-slow-spell",
        "slow_spell_trips_more_with_standbys",
        Shows.ON_REQUEST, "as many trips with standbys"),
    Bug("lossy-network-keeps-lines-away",
        "lossy_network_keeps_lines_away",
        Shows.SOMETIMES, "all controllers back"),
    Bug("move-in-a-silence-trips-an-adapter",
        "move_in_a_silence_trips_an_adapter",
        Shows.SOMETIMES, "got a trip after"),
    Bug("new-panels-start-is-refused",
        "new_panels_start_is_refused",
        Shows.SOMETIMES, "each start made"),
    Bug("return-to-a-mute-host-trips-again",
        "controller_returns_to_a_mute_host",
        Shows.SOMETIMES, "one trip at most"),
    Bug("program-runs-on-beside-a-deaf-adapter",
        "program_runs_on_beside_a_deaf_adapter_with_a_short_watchdog",
        Shows.ALWAYS, "scans whose outputs never came"),
    Bug("protected-rests-on-a-deaf-standby",
        "standby_that_passes_no_frames_is_protection",
        Shows.ALWAYS, "got the state protected"),
    Bug("second-standby-doubts-a-shutdown",
        "second_standby_doubts_a_shutdown",
        Shows.SOMETIMES, "no alarm after a shutdown"),
    Bug("stall-with-no-priority-begins-a-storm",
        "stall_with_no_priority_begins_a_storm",
        Shows.ON_REQUEST, "trips a second"),
    Bug("three-deaths-of-five-block-writes",
        "restarted_host_does_not_mend_three_deaths",
        Shows.SOMETIMES, "exit 1 of the write"),
]
