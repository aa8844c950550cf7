# The PID block

IEC 61131-3 gives a PID only as an example, with no limits and no bumpless return. So the block takes the names of CODESYS's, which most
users know, and a call that was written for it compiles. It is Structured Text, so its state is replicated like any other.

| Choice | Instead of | Why |
|---|---|---|
| It measures the time between calls | A `CYCLE` input | A changed period or a missed scan would change the tuning |
| The integral is kept in units of the output | The sum of errors | Changing `KP` or `TN` would make the output jump |
| The integral grows only until the output meets its limit | Back-calculation | That needs one more time constant, and with a large step drives the integral the wrong way |
| The derivative is of `ACTUAL`, through a lag | That of the error | A step of the set point would kick. This differs from CODESYS's |
| A bad value holds the output | Passing it on | One not-a-number would stay in the integral for good |

`tests/st/pid_test.cpp` closes it over a heater with two lags. After a minute at its limit, it leaves the limit in the first scan.
The return from manual moves the output by one step of the integral. The filter cuts the output's answer to noise more than five times.

A program's own `MAX` that returns `TIME` broke the block at first, through the exception that keeps the timers' C as released.
That exception now covers only the timers.
