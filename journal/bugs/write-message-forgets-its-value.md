# A write message sends 0 after a restart

- **Ids.** engineer 1
- **State.** Open for the time before the first message.
- **Found by** a model tester of real projects.
- **How it showed.** A `MSG` had delivered 40. After an orderly restart the receiver had 0, though no message had run. It also had 0 before the first message.
- **Cause.** `Request` was not retained.
- **Fix.** It is retained. Before the first message it is still 0, and a link carries that.
- **Tests.** `LogixMessages.WhatAWriteHasDeliveredOutlastsARestartAndNeedsAWayOut`.
- **Expected failure.** `tests/open/cases/write_message_sends_zero_before_it_has_run.py`.
