# A drain beside a closed seat hung

- **Found by** a model tester who followed others' leads: `leads/drain_beside_closed_seat`.
- **How it showed.** It was accepted, and waited out its timeout.
- **Cause.** It counted closed seats as places for a standby.
- **Fix.** It leaves them out, and names them in its refusal.
- **Test.** `SeatCount.ADrainDoesNotCountOnAClosedSeat`.
- **Cost.** None.
