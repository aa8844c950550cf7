# A lost Modbus answer

A device resends a lost answer in its own time, which is 200 ms for Linux. The default `watchdog` is six periods, so at short periods one lost packet was a trip.
[A repeat on a new connection](lossy-host.md#the-repeat-and-order) had been tried and undone: a device that still held the first request carried it out after newer ones.
That entry lists a safe form, which is to repeat once the device's sequence number shows that the answer has left, and says that no socket shows that number.

One does. Linux keeps the number of the peer's last acknowledgement as `snd_wl1`, and `TCP_REPAIR_WINDOW` reads it with `CAP_NET_ADMIN`, which hosts have for their filter. In a trial on loopback it was 12 ahead of what had come, which is the length of the answer that had been dropped.
An answer that has left is as good as one that has come, as far as order goes. So the host resets the connection, and begins the exchange anew.

| It still waits if | Because |
|---|---|
| What has come and what is missing do not add up to this request's answer | It may be a refusal, which must lock a `stay_safe` device |
| An earlier request on the connection has had no answer | The missing bytes could be that one's |
| It is a field | Its devices need not keep their outputs when a connection closes, nor take a second one |

The first rule was that over nine bytes are missing. A model tester found two faults in it. The end of a connection takes a number too, so a device that refused and hung up seemed to have answered. And the lost end of an answer that is sent in two parts was never found.
The answer to a read of at most eight bits is as long as a refusal and a hang-up, so [such a read is sent twice](bugs/lost-refusal-leaves-a-device-unlocked.md).

## Prompting the device

The lost answer mostly carried the acknowledgement too, so the request is sent again and draws a bare one. But a new connection's first requests are acknowledged at once, and then nothing more comes.
The first build used the keepalive that a socket sends as it leaves the repair mode. It had one trip in each of the two runs below. A capture of a further trip showed that the reply to the first keepalive had been lost, and that the next five had got none: Linux answers a keepalive with no data only once in 500 ms.
A keepalive with one old byte is always answered, and takes a raw socket. Half closing the connection would also draw an answer, but some servers then drop a request that they hold.

## What it gives

These are trips of a pymodbus and a libmodbus device together, at 20 ms and the default `watchdog`. Each figure is one run, on three CPUs of a busy machine. No value went back in any.
The first is `stay_safe`, and in the last two rows was not reset, so it adds at most one there.

| Fault | 0.7.0 | The socket's keepalive | **As built** |
|---|---|---|---|
| `bench/stock_devices.py losses 12 --seconds 4 --period-ms 20`, with the primary losing 1% | 28 | 1 | 0 |
| The same at 5% | 8 | 1 | 0 |
| The devices' cable loses 1% each way | 72 in 60 s | Not run | 0 in 180 s |
| The same at 5% | 99 in 60 s | Not run | 6 in 60 s |

The simulator's driver imitates these times. With it, no history of 100 stops at 1%, and the bound of two at 5% holds again.
Only Linux's TCP has been tried at the device's end. One that ignores keepalives is as before.

## What is left

A lossy cable at the devices' end makes the controller change hosts, about 20 times in 180 s at 1%, since the hosts take a lost answer for their own fault. That was [mended later](bugs/lossy-devices-move-the-controller.md). It cost no trip, but may well be a cause of those at 5%, which were not traced.
