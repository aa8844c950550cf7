# Two kinds of GSDML parameter record were never written

- **State.** Fixed.
- **Ids.** stock 5, stock 6
- **Found by** a model tester.
- **How it showed.** A station got outputs without a record that had `Access="prm;read"`, or that its module named by a `ParameterRecordDataRef`.
- **Cause.** The list was not split at semicolons, and other children of `RecordDataList` were passed over.
- **Fix.** Both are written under rules 0.9, and any other child is refused. No vendor's file with such a reference was at hand, so its one attribute may have any name that ends in `Target`.
- **Tests.** `Gsdml.EveryParameterRecordIsWrittenOrRefused`.
