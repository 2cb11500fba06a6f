# A file that had lost writes was renamed into place

**Found by** an independent test of writes and maps.

**How it showed.** In an outage longer than the patience, `echo new >tmp && mv tmp current` exited with 0 and left `current` empty. On full disks, so did the rename of a directory above such a file.

**Cause.** There were two guards. One knew only `ENOSPC`, and was asked only about a renamed file. The other lasted only while the writer had the file open.

**Fix.** Every loss makes its file incomplete, and files and directories ask the same function (`client/incomplete.go`). A close that can return no error tells nobody, and nor does a later close of the same open file, since that is how a shell ends `exec 3>tmp`.
A refused rename does not count as telling while the file is unchanged, or a script that retries would publish it.

**Test.** `client`: `TestAFileThatLostWritesUnheardIsNotWhole`. Cases: `shell-publish-outlasts-a-long-outage`, `full-disk-directory-publish-is-refused`.

**Cost.** The output of a task that was killed after its writes were dropped cannot be moved aside until it is synced, written again or removed.
