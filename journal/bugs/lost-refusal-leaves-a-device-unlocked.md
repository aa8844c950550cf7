# A lost refusal of a short read leaves a device unlocked

- **Ids.** H8
- **State.** Fixed for a device that closes its connection.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A `stay_safe` device refused a read of up to eight bits and hung up, and both were lost. It was asked anew on another connection, and was not locked.
- **Cause.** A [lost answer](../lost-answers.md) is known by the number of bytes that are missing. The answer to such a read is as long as a refusal and the end of a connection.
- **Fix.** Such a read is sent once more on the same connection. A device that has closed it answers with a reset, which is a trip. The answer counts as lost only once the repeat has been acknowledged. That takes one more look, a quarter of a period later. A device that closes only its own direction, and goes on reading, still cannot be told from one that has answered.
- **What failed.** Waiting until twice the answer's length is missing would cover that device too. But one that uses Nagle's algorithm keeps its second answer back, so each lost answer became a wait for TCP.
- **Not chosen.** Waiting for TCP to resend such an answer would make one lost packet trip the device at periods of up to 33 ms.
- **Tests.** `LostAnswer.ToAShortReadIsNotMistakenForARefusalAndAHangUp`, and the two after it.
