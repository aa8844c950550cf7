# A field with another map gave each device another's outputs

- **Found by:** A model tester of the devices: `devices/field_on_edited_file_crosses_outputs`,
  `devices/field_without_etcd_crosses_outputs`.
- **Showed as:** A field restarted on a reordered file, or without its revision, gave the heater the pump's value for good, while
  the status said `protected`.
- **Cause:** Frames name couplers by place, and a segment checked only their length.
- **Fix:** Each answer has a digest of every place: its `%I` and `%Q`, device and blocks, but not its name. `Context::understood`
  cuts the answer off at the first that differs, so the rest are never admitted, and the host raises an alarm.
- **Tests:** `Identities.*`, and `test_a_field_on_another_map_drives_nothing_and_raises_an_alarm`.
- **Cost:** 2 bytes and 3 for each coupler in every answer, and a comparison of them on the scan's path. Hosts of 0.4.0 drop such
  answers, so fields are upgraded last. Digests have 24 bits, since a full segment leaves room for no more.
- **Notes:** A digest of the address as written would trip a device whose number a deploy replaced by its name, and one of the
  resolved address would trip where only the field can resolve it. So a named device sends both. Dropping only the coupler that
  differs fails if its size differs too.
