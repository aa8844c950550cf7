# A former host could pass for the heir

- **Ids.** H10
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A former host could pass for the heir once a newcomer has its seat number; argued, not checked.
- **What is known.** Listed under "What is argued and not checked", with stamps across a power cut, which the model lacks. It has never shown. By inference, the result would be two owners or a lost scan. See [members.md](../members.md).
- **Test.** None. It is a gap in an argument, and no history that shows it is known. A model tester gave a former host the heir's number in five runs, and it gave its copy up each time.
