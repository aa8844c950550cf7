# A write message sends 0 after a restart, and before it has run

- **Ids.** engineer 1
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** A `MSG` had delivered 40. After an orderly restart the receiver had 0, though no message had run. Before the first message, the receiver's saved 25 became 0 too.
- **Cause.** `Request` was not retained, and a link could not say that its sender had nothing to give.
- **Fix.** It is retained, with a tag `NAME:Sent` beside it. Until that is set, the byte before the value in a bundle is 2. The receiver then keeps its own value or takes the stated one, and does not wait, since its own output may be what lets the message go. A `Request` that is not 0 counts as sent, so the deploy that adds the tag changes no receiver's value. It costs a sender one test for each link and scan.
- **Not chosen.** Starting `Request` from the message's source would deliver a value that no message has sent. Calling the variable absent would make a receiver with a plain link wait for good.
- **Tests.** `LogixMessages.WhatAWriteHasDeliveredOutlastsARestartAndNeedsAWayOut`, and `tests/open/cases/write_message_sends_zero_before_it_has_run.py` for each kind of link.
