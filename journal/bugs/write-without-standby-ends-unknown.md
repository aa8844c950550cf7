# A write that waited in vain for a standby ended as `unknown`

- **Found by** a model reviewer of the tests, and a model tester of the core's fixes: `write_without_standby_is_unknown_not_refused`.
- **How it showed.** On the last host of three, `vplc write` said that the host did not answer in time. The write had no effect, and the reason never reached the user.
- **Cause.** The seat holds the write for 3 s and turns it down, and the client tries again. The last attempt was held until the very moment at which the client gave up.
- **Fix.** Once an attempt has been held for a second and turned down, later ones expire a second before the client's deadline.
- **Test.** `RunningPlant.AWriteNeedsTwoDisksAndSaysHowManyHoldIt`, which used to accept any failure.
- **Cost.** Such a call stops trying a second sooner. One with a timeout of under 3 s can still end as `unknown`, which is true but says less.
