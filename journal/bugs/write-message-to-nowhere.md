# A write message that goes nowhere gets no warning

- **Ids.** engineer 19
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** `DN` was set, and nothing named `Request`.
- **Cause.** It was not noted as used.
- **Fix.** It gets the warning of any output with no address or link.
- **Tests.** `LogixMessages.WhatAWriteHasDeliveredOutlastsARestartAndNeedsAWayOut`.
