# Another unit's answer was taken as inputs, and a wrong echo as safe

- **Found by:** A model tester of the devices: `devices/answer_of_other_unit_taken_as_inputs`,
  `devices/wrong_echo_counts_as_safe`.
- **Showed as:** One meter's value became another's input. `vplc stop` called a drive safe that answered with its old speed.
- **Cause:** Neither the field nor libmodbus compared the unit or the echo.
- **Fix:** An answer from another unit is dropped, and a write whose echo differs is a refusal. Units 0 and 255 are not compared,
  since they mean a device with no gateway.
- **Tests:** `Gateway.CannotAnswerForOneUnitWithAnother` and `Gateway.HasRefusedIfItsEchoDiffers`.
- **Cost:** A device that echoes other values than it was sent is now absent.
