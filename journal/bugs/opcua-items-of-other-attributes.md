# OPC UA items of a tag's other attributes miss changes, and can end the gateway

- **Ids.** doors 8, doors 9
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** Items of `DataType` and `AccessLevel` kept their old values after a deploy. When a client enabled its item of `UserAccessLevel` for a tag that a deploy had removed, `vplc-opcua` ended with a `TypeError`.
- **Cause.** Only items of the value were taken over from the library. The others heard of no change, and kept a node that had been disposed of.
- **Fix.** Each item of the plant's nodes now shows what a read gives, and reads again whenever its tag's list or type changes. So `UserAccessLevel` also goes by the session's token.
- **Tests.** `test_items_of_other_attributes_follow_deploys_and_outlast_their_tag` in `tests/opcua/test_items.py`.
