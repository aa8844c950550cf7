# A socket that asks for any UDP port can get PROFINET's

- **State.** Fixed.
- **Found by** CI, before PROFINET was released.
- **How it showed.** The simulated devices ended at their start with "listening at 198.18.1.60:34964: Address already in use".
- **Cause.** Port 34964 is among the 28,232 that Linux hands out, and the simulator's socket for EtherNet/IP had asked for any. A host's sockets for sending and for testing paths ask likewise. A host that reaches stations from its own address could then have connected to none.
- **Fix.** Each such socket that lasts is bound while another holds that port. The manual tells how to keep other programs off it.
- **Test.** `e2e.devices.test_profinet_port`, which leaves the kernel only a few ports.
