# A rebuilt plant lacked a file of its program

- **Found by** a model tester of the operator's tools: `rebuild_with_etcd_drops_a_file`, `file_name_from_windows_blocks_deploy`.
- **How it showed.** A file that the backup's machine lacked went to `other-programs`, which nothing named. A file's name that was not UTF-8 failed the backup and the first deploy.
- **Cause.** Places were found only among the local files. Hosts report names as JSON.
- **Fix.** Such a file goes into the controller's program folder. Bytes of a name that are not UTF-8 are replaced.
- **Test.** `test_a_folder_gets_all_its_files_back_whatever_this_machine_has`.
- **Cost.** None.
