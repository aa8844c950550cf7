# One plant's deploy took over another plant in the same folder

- **Found by** a model tester of the operator's tools: `second_description_commands_the_first_plant`.
- **How it showed.** The other's hosts stopped as removed, and its commands reached the deployed plant.
- **Cause.** Both had the folder `revisions`, and a revision did not say whose it was.
- **Fix.** It names its plant and file. One from another description that has no host in common is refused.
- **Test.** `test_the_revisions_of_another_plant_in_the_folder_are_not_taken`.
- **Cost.** None. Revisions of earlier releases say nothing, and are taken.
